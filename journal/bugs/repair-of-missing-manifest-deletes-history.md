# The repair of a missing manifest deleted the history

**Found by** an independent tester (a model) of the core.

**Symptom.** The bucket lacked only a shard's manifest, and the page servers had their disks. `tenant flush` succeeded, and the repair deleted all
history objects and their layers. The restore points stayed lost after the manifest had returned.

**Cause.** `restore_manifest` took history objects only from the stored manifest, and continued the generations of the missing one. So the
existing history became orphans.

**Fix.** The repair keeps the runs of those history objects that its own manifest lists and that exist, also if the stored manifest is merely older.
A manifest that replaces a missing one starts a new series of generations.

**Cost.** That history becomes one object, which expires as a whole, so its space is freed up to one retention period later. The former copies of
the current layers stay until the purge. Not measured.

**Tests.** `test_repair_of_a_missing_manifest_keeps_the_history` failed without the fix. `KeepsHistoryObjectsThatTheStoredManifestDoesNotList`
also has the older manifest.
