# A forced recovery failed on a gap in the archived WAL

**Found by** an independent tester (a model).

**Symptom.** After all keeper disks were lost during concurrent uploads, every `tenant recover` failed with "object storage has no
WAL".

**Cause.** The plan ended at the last object, although an earlier one was missing.

**Fix.** The plan follows the objects from the shards' uploaded position to the first gap that no keeper fills.

**Cost.** None.

**Test.** `test_recovery_ends_at_a_gap_in_the_archived_wal` in `tests/integration/operations/test_forced_recovery.py`. It failed
without the fix.
