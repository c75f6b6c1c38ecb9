# An old rehearsal replaced the backup of a lost site

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup create` at the second site succeeded, and left 1 of 1,001 rows. A move back was refused once the moved history had
expired.

**Cause.** A takeover compared no position for an active entry, and could not tell how far an expired history had been restored.

**Fix.** A takeover and a restoration share one comparison, which includes streamed WAL. The tenant's record keeps the restored end, and
expired former timelines are exempt.

**Cost.** A takeover reads every batch once.

**Test.** `test_old_rehearsal_does_not_take_over_a_copy_with_later_commits` and
`test_tenant_moves_back_after_its_earlier_timelines_have_expired` in `tests/integration/operations/test_replaced_copies.py`. They fail on
0.2.0.
