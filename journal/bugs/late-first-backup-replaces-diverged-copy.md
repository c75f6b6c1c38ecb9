# A late first backup of a reverted site replaced a copy with other commits

**Found by** an independent tester (a model), on backup and restore. The variants with `tenant recover` were found by reading.

**Symptom.** A site returned to a snapshot, and wrote beyond its copy. If the first `backup create` came after the retention, it replaced the copy
whose later commits were only streamed, or whose tenant was restored, deleted, recovered or had started over 32 times.

**Cause.** A comparison without WAL or terms counted as a success, because a cluster that has never been reverted gets that result after a long pause.

**Fix.** Each run advances a sequence number in etcd and the cluster's bucket, and then in the second bucket. A run that finds a greater number there than
in both of its own stores gives each copy a divergence marker, and begins another series. Only equal WAL, a term that reaches the copy's end, or a restoration removes
a marker. A continuous run advances the number every 5 s, since a snapshot can be taken while it runs. A recovery from diverged histories records the fork
instead of its end, because the copy may have the discarded history.

**Rejected.** Run ids in the index: the reverted site's first run overwrites the id, also if it selects another tenant. Counting each interrupted run as
unknown: a controller's restart in a long outage of the second bucket would then stop the backup for good.

**Remainder.** Streams do not wait for the record, so that they outlast the controllers and etcd. A snapshot of the running site therefore knows the record
if the site was lost within 5 s or no controller ran since. [A later fix](live-snapshot-hides-streamed-commits.md) covers that. Release 0.2.0 records no run.

**Cost.** After a site's return to a snapshot, a copy that cannot be compared is kept even if it has no other commits, and so is one beyond a recovered fork.
A run needs two reads and up to three writes more, and the continuous backup makes those writes every 5 s while tenants write.

**Test.** `test_first_run_after_a_snapshot_*` and `test_snapshot_during_a_continuous_backup_does_not_know_its_later_commits` in
`tests/integration/operations/test_replaced_copies.py`, and `test_copy_keeps_the_commits_that_a_longer_recovered_history_lacks` and
`test_copy_keeps_the_diverged_history_that_a_recovery_has_discarded` in `test_copies_after_recovery.py`. They fail without the fix.
`test_known_run_needs_no_wal_to_compare` shows that no other cluster is refused.
