# A restore undid a concurrent split

**Found by** an independent tester (a model).

**Symptom.** Both commands succeeded, the tenant had one shard, and `restore --undo` failed.

**Cause.** The restore replaced the shards, and likewise the replicas, by those that it had planned earlier.

**Fix.** The restore fails if either number has changed. A successor has at least the shards of its source.

**Cost.** None.

**Test.** `test_restore_keeps_a_concurrent_split` in `tests/integration/tenants/test_concurrent_commands.py`. It failed without
the fix.
