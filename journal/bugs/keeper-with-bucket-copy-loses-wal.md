# A keeper with a copy of the bucket made all keepers discard WAL

**Found by** an independent tester (a model) of the log.

**Symptom.** One keeper's settings named a copy of the cluster's bucket. It uploaded there, its peers trimmed behind it, and after the
loss of the page servers' disks the commits were gone.

**Cause.** The keeper accepted any bucket that had an object of a shard, which a copy has too.

**Fix.** Before its first upload, a keeper writes a random object and asks the other keepers and the page servers to read it. It uploads
only if a majority of those that answer finds it.

**Rejected.**
- Checking each upload that a peer reports. That triples the requests, and recovery must skip uploaded WAL also while the bucket is down. A
  keeper that skips would then pass the false position on.
- Waiting for another node's new object. A bucket that is replicated continuously has those, but returns no write.

**Cost.** One PUT for each start of a keeper, and one GET for each other keeper and page server. A keeper that reaches none of them
uploads nothing. Nodes of 0.2.0 count as agreeing, so the check is effective once most nodes are upgraded.

**Test.** `test_keeper_uploads_nothing_to_another_bucket[copy]` in `tests/integration/log/test_keeper_bucket.py` failed without the fix.
