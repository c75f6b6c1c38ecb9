# A missing snapshot made a shard unreadable although all its layers existed

**Found by** the author of manifest edits (a model), by reading the code.

**Symptom.** The bucket was replaced by a copy without the snapshot of a large manifest, and both page servers had lost their disks. The shard could not be attached.

**Cause.** Only the snapshot and the page servers' local state said which layers form which run.

| Option | Verdict |
| --- | --- |
| A second copy of the snapshot | A bucket copy that misses one misses the other |
| Fall back to an older snapshot and replay the WAL | Needs another snapshot and all WAL since, and lowers positions that never decrease |
| Whole manifests, compressed | Keys, sizes and checksums do not compress |
| **The edit has each referenced layer's name and LSN range; the rest is read from the layer** | Chosen. The result is the same manifest, which a checksum confirms |

**Cost.** An edit now grows with the shard: [figures](../manifest-edits.md#edits). A rebuild takes three requests per layer, 32 at a time.

**Limit.** If a referenced layer is missing too, the error names it. Until it is restored, the shard cannot be branched at an earlier position either, as it can with a whole manifest.

**Test.** `test_pageservers_without_disks_rebuild_a_missing_snapshot` in `tests/integration/storage/test_object_storage_rollback.py`, which failed without the fix, and `SnapshotRebuildTest`.
