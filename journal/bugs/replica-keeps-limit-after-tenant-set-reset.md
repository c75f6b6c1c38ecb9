# `tenant set --reset` returned before a replica had the default

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After `tenant set --reset max_locks_per_transaction`, a replica kept 200 for some seconds.

**Cause.** The check for [lowered limits](replica-keeps-limit-after-tenant-set.md) skipped a parameter without a value. Only this limit has PostgreSQL's default instead of one of Baton's.

**Fix.** The check uses that default.

**Cost.** The reset waits for the replicas' restart.

**Test.** `test_replica_gets_the_default_of_a_limit_that_is_reset` in `tests/integration/tenants/test_restarting_settings.py`. It failed without the fix.
