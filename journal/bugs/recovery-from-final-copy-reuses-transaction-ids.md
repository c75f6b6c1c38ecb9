# A recovery from a final copy assigned lost transaction ids again

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** The tenant was undeleted after the last backup. After the site recovery, `pg_xact_status` called one of its rolled-back transactions `committed`.

**Cause.** A final copy counted as proof that nothing was lost. It proves the end of one timeline, but not that no later one existed.

**Fix.** With `--accept-data-loss`, every tenant's last history gets the skip and `baton.data_lost_after`, also one that stays deleted.

**Cost.** A move with that needless option loses the status of earlier transaction ids, and needs the reset of the setting.

**Test.** `test_final_copy_does_not_prove_that_the_tenant_stayed_deleted` in
`tests/integration/operations/test_recovered_transaction_ids.py`. It fails on 0.2.0.
