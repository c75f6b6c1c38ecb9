# A backup after `tenant recover` replaced the only copy of later commits

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The second bucket had 1,000 acknowledged rows that the recovery lacked. The next `backup create` dropped them and succeeded.

**Cause.** A recovery keeps no record of the former timeline, so nothing compared its end with the copy's.

**Fix.** A recovery stores that end in `restored_end_lsns`, as a restoration does. A run keeps a copy that reaches further, and its error names
two ways to continue: restore the copy, or use another bucket.

**Failed attempt.** The error and the manual at first also offered the deletion of the index, a regression that an independent tester (a model) found:
it dropped the only copy of a moved and purged tenant. That advice is removed.

**Remainder.** A recovered history that is longer than the copy and differs from it had [a later fix](late-first-backup-replaces-diverged-copy.md).
A recovery by a controller of 0.2.0 stores no end.

**Cost.** Such a tenant has no new backup until the operator chooses, also if the additional WAL has no commit. The comparison reads every
batch once.

**Test.** `test_copy_keeps_the_commits_that_a_recovery_has_lost` in `tests/integration/operations/test_copies_after_recovery.py` failed without the fix.
