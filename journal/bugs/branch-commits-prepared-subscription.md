# A branch could commit a subscription that uses its source's slot

**Found by** an independent tester (a model), from the code.

**Symptom.** A transaction with `CREATE SUBSCRIPTION ... (create_slot = false)` was prepared when a branch was made. `COMMIT PREPARED` in the branch gave it an enabled subscription with
the source's slot name, which would consume the source's changes.

**Cause.** A branch detaches the subscriptions that it can see. PostgreSQL releases its lock on `pg_subscription` after the insert, so the transaction did not block that step either.

**Fix.** `CREATE SUBSCRIPTION` keeps the lock, and the branch locks the catalog first. It therefore rolls the transaction back, like one that changes a role.

**Cost.** The branch does not inherit that transaction. One that an earlier release has prepared has no lock, and is not found.

**Test.** `test_branch_rolls_back_a_prepared_subscription` in `tests/integration/compute/test_table_synchronization.py`. It failed without the fix.
