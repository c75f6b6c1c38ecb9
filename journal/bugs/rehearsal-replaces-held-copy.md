# An old rehearsal replaced the final copy of a moved tenant

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup create` at the second site succeeded, and 1 of 1,001 rows remained anywhere.

**Cause.** A takeover ignored every hold, so a copy beyond its short retention counted as expired. That is right only for a tenant that the
cluster no longer has, whose entry the index keeps.

**Fix.** The hold counts if the cluster has the tenant.

**Cost.** None.

**Test.** `test_old_rehearsal_does_not_take_over_the_held_copy_of_a_moved_tenant` in `tests/integration/operations/test_replaced_copies.py` failed
without the fix.
