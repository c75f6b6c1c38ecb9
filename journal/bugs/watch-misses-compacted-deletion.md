# A catalog watch could miss a deletion

**Found by** a second reading of the code by a model.

**Symptom.** A cache kept a deleted tenant or node, and counted as current, if etcd compacted at exactly the revision of that deletion
before the cache's watch had received it.

**Cause.** etcd 3.4 starts or resumes a watch at the compacted revision without an error, but has already discarded its deletions.

**Fix.** A watch starts one revision earlier and drops the events that it knows, so etcd reports the compaction. That does not cover a
lagging watch, which etcd suspends and resumes by itself. So each refresh also compares the cache's key count with etcd's at the
same revision, and reads all records again if they differ. Every cache refreshes every 3 s.

**Cost.** One read of one key per node every 3 s, and one count of the catalog's keys if it has changed. Not measured.

**Test.** `CatalogCacheTest.WatchFromCompactedRevisionOmitsNoDeletion` and `LaggingWatchOmitsNoDeletionAtCompactedRevision`, against
a real etcd. Each failed without its part of the fix.
