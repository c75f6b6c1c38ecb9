# A loss of etcd together with an older bucket blocked the backup

**Found by** an independent tester (a model), on the backup. It is a regression of the fix for [a late first backup](late-first-backup-replaces-diverged-copy.md).

**Symptom.** `backup create` refuses a tenant that has every commit, and offers only a purge or another bucket. The copy stays intact.
It takes a swap and a streamed commit after the last copy, a stopped backup while the tenant writes on, and then the loss of etcd and the bucket's return to an older copy.

**Cause.** Neither store has the last run's record, so the copy counts as diverged until it is proven contained. The older bucket lacks the WAL at the copy's end,
and `compare_terms` proves nothing, because the streamed WAL has a later term than the copy's `commit_position`.

**Rejected.** Accepting a later term would also accept a reverted site, whose swap starts another term over the same positions, and would replace the only copy of its lost commits.

**Fix.** Each chunk of a batch has the term and nonce of its last byte, which the keepers send with the WAL. The keepers' history confirms the last of them, as it does the `commit_position`.
Batches of release 0.2.0, and WAL that a stream has read from the cluster's bucket, have no term and prove nothing.

**Test.** `test_term_of_the_streamed_wal_proves_a_copy_after_an_unknown_run` in `tests/integration/operations/test_replaced_copies.py` fails without the fix.
