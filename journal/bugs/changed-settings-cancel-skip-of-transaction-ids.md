# Two changes of settings cancelled the skip of lost transaction ids

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** After a site recovery and two `tenant set` before the first connection, the ids of lost transactions were assigned again.

**Cause.** The page server inferred the skip from `baton.data_lost_after` in the current or the previous settings.

**Fix.** The restored history states the skip, and its undeletion sets `restored_lsn`. The inference remains for the records of 0.2.0.

**Cost.** None.

**Test.** `test_changes_before_the_first_connection_do_not_cancel_the_skip` in
`tests/integration/operations/test_recovered_transaction_ids.py`. It fails on 0.2.0.
