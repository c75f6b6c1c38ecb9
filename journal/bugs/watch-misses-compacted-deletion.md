# A catalog watch could miss a deletion

**Found by** a second reading of the code by a model.

**Symptom.** A cache whose watch began exactly at etcd's compacted revision would keep a record that this revision deleted.

**Cause.** etcd 3.4 accepts such a watch, but has already discarded the deletion.

**Fix.** A watch starts one revision earlier and drops the events that it knows. etcd then reports the compaction, and the cache
reads all records again. This does not cover an open watch that etcd itself leaves behind for a whole compaction interval.

**Cost.** None.

**Test.** `CatalogCacheTest.WatchFromCompactedRevisionOmitsNoDeletion`. It failed without the fix.
