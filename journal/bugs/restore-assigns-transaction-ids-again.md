# A restore assigned the transaction ids of the replaced history again

**Found by** an independent tester (a model).

**Symptom.** After `tenant restore` or `undelete --at`, `pg_xact_status` called a transaction of the replaced history `committed` although it had rolled back.

**Cause.** Only a recovery skipped epochs of transaction ids. Its fixed distance would not have sufficed: two restores to one point would use the same ids.

**Fix.** The record has the position of the latest restore, and the first term after it moves to a range of 64 epochs that the number of the tenant's
former timelines selects. An epoch derived from the time would need no count, but would exceed the 2^53 that JSON numbers keep exactly.

**Test.** `test_no_history_assigns_a_transaction_id_of_a_discarded_one` in `tests/integration/tenants/test_restore.py`.
