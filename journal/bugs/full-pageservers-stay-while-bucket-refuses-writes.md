# Full page servers kept a shard while the bucket refused only writes

**Found by** an independent tester (a model), in a review of the [fix for outages](spare-replaces-full-pageserver-during-outage.md), which caused the bug.

**Symptom.** The disks of the bucket and of both page servers of a shard were full. No spare replaced them, and writes of 4 MB timed out.

**Cause.** The probe of the spare tested writes, but a spare needs only reads to serve the shard.

**Fix.** The probe reads an object. Concurrent probes share one read.

**Cost.** None. A page server of 0.2.0 still gets the probe that writes.

**Test.** `test_spare_replaces_a_full_pageserver_while_the_bucket_refuses_writes` in `tests/integration/storage/test_pageserver_with_full_disk.py`. It failed without the fix.
