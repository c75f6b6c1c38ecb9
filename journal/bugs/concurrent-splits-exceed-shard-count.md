# Concurrent splits exceeded their shard count

**Found by** an independent tester (a model).

**Symptom.** Two commands `tenant split --shards 4` left 8 shards.

**Cause.** Each request doubled the current count.

**Fix.** A request names its new count, and does nothing if the tenant has that many shards.

**Cost.** None.

**Test.** `test_concurrent_splits_stop_at_their_shard_count` in `tests/integration/tenants/test_concurrent_commands.py`. It failed
without the fix.
