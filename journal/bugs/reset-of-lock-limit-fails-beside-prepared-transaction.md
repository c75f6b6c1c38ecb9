# `tenant set` failed if a prepared transaction needed a lowered limit

**Found by** an independent tester (a model), in a review of the [fix for `--reset`](replica-keeps-limit-after-tenant-set-reset.md), which extended the bug to resets.

**Symptom.** A tenant had a replica and a prepared transaction with 36,000 locks. `tenant set --reset max_locks_per_transaction` failed after 50 s.

**Cause.** The replica's agent waited for a lower limit in the WAL, but the primary kept the limit that the transaction needed.

**Fix.** That wait also ends once the replica has replayed the start of the ready primary without finding a lower limit.

**Cost.** One read of the keepers' states per term while a replica exceeds a changed limit.

**Test.** `test_replica_keeps_the_limit_that_a_prepared_transaction_needs` in `tests/integration/tenants/test_restarting_settings.py`. It failed without the fix.
