# Tenant commands took a restored log for the whole history

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Every machine was restored from a backup while the bucket kept later commits. A branch silently lacked those commits,
and a deletion retained the history without them, so `tenant undelete` lost them. `tenant restore` and `tenant flush` used the
same position. If only the memory of a page server had the commits, a primary started on the older log.

**Cause.** Only a start [compared the log with the stored data](restored-machines-fork-from-object-storage.md). It refused
because of sealed layers and archived WAL; for ingested WAL it returned an ordinary error, after which the agent asked another page server.

**Fix.** A page server's stored position includes what it has ingested, and the controller can ask for it. If it exceeds the
keepers' log, a flush, a branch at the end, a restore, a split and a deletion with retention are refused. A branch at a time ignores the
log's end. The end of a retained history includes the archived WAL beyond its sealed log, because a deletion must also work
while the page servers or object storage are down.

**Limits.** A deletion during such an outage missed later commits that exist only as pages, until timelines got a [lifecycle](../timeline-lifecycle.md). Page servers of earlier
releases report only their ingested position.

**Cost.** Each of these commands makes one more request to the page servers of shard 0 and to the keepers. A frozen page server
or a missing quorum delays it by up to 3 s each. A branch waits up to 20 s for a page server that has read object storage. Storing a
history's end needs one LIST request. Not measured.

**Test.** `tests/integration/log/test_restored_keepers.py`. Its three tests failed without the fix.
