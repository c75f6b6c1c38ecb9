# The backup of a site that had returned to a snapshot mixed two histories

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup create` and `backup verify` succeeded, but the copy lacked the new commits. Tenants and timelines from after the
snapshot were dropped.

**Cause.** The copy skipped each WAL range that the bucket had, and took a tenant's absence for its purge.

**Fix.** A run copies or streams a timeline only if it knows the tenant's last timeline in the index, the copy is not ahead, and the last 64
KiB of WAL that both have are equal. It drops a tenant only with a record or a tombstone of it.

**Failed attempt.** An independent tester (a model) showed that the first fix still lost commits. It verified each timeline alone, so a restore or
an undeletion made the other history the copy's last one. And its refusal ended when the retention deleted the compared WAL. A run now verifies
the former timelines too, takes a replaced timeline's sealed end as certain unless it has lost a node, and stores each divergence in the bucket.

The second fix still replaced the copy if the first run after the return to a snapshot came only after the retention. Each copy now has the term
of its last commit, which a run looks up in the keepers' history if the WAL is gone.

The third fix still accepted what it could not compare: see [the next one](late-first-backup-replaces-diverged-copy.md).

**Cost.** At its start, a run reads each batch's header and up to eight parts per timeline from each bucket; not measured. The comparison is
made once per run. Each copy asks the keepers once more.

**Test.** `test_site_that_has_returned_to_a_snapshot_keeps_the_copies_of_its_later_commits` in
`tests/integration/operations/test_replaced_copies.py`. It fails on 0.2.0.
`test_diverged_copy_outlasts_the_timeline_and_the_wal_that_show_the_divergence` covers the second fix, and
`test_first_run_after_the_retention_keeps_a_copy_with_other_commits` failed without the third.
