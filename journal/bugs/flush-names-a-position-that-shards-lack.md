# A flush named a position that some shards lacked

**Found by** an independent tester (a model), in the page store.

**Symptom.** After an unrepairable rollback of the bucket, `tenant flush` advised a branch at a position, and that branch failed.

**Cause.** The controller returned the first shard's error. The lowest position was not enough either: a shard that had sealed elsewhere needed lost WAL to reach it.

**Fix.** The flush returns the error with the lowest position. A branch that lacks WAL takes the ingest state from a shard that has sealed at its position, as a forced recovery does.

**Cost.** None outside that failure.

**Test.** `test_flush_names_a_position_that_all_shards_have`; the case in which shard 1 is the older one fails on 0.2.0.
