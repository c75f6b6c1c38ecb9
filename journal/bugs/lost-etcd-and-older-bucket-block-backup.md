# Open: a loss of etcd together with an older bucket blocks the backup

**Found by** an independent tester (a model), on the backup. It is a regression of the fix for [a late first backup](late-first-backup-replaces-diverged-copy.md).

**Symptom.** `backup create` refuses a tenant that has every commit, and offers only a purge or another bucket. The copy stays intact.
It takes a swap and a streamed commit after the last copy, a stopped backup while the tenant writes on, and then the loss of etcd and the bucket's return to an older copy.

**Cause.** Neither store has the last run's record, so the copy counts as diverged until it is proven contained. The older bucket lacks the WAL at the copy's end,
and `compare_terms` proves nothing, because the streamed WAL has a later term than the copy's `commit_position`.

**Rejected.** Accepting a later term would also accept a reverted site, whose swap starts another term over the same positions, and would replace the only copy of its lost commits.
A fix must store the term and nonce of the streamed end, for the keepers' history to confirm. That changes the streams' protocol and format, and has not been attempted.

**Test.** `tests/known_issues/lost-etcd-and-older-bucket-block-backup`, as an expected failure.
