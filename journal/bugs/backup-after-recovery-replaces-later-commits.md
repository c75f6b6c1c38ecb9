# A backup after `tenant recover` replaced the only copy of later commits

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The second bucket had 1,000 acknowledged rows that the recovery lacked. The next `backup create` dropped them and succeeded.

**Cause.** A recovery keeps no record of the former timeline, so nothing compared its end with the copy's.

**Fix.** A recovery stores that end in `restored_end_lsns`, as a restoration does. A run keeps a copy that reaches further, and its error names
three ways to continue: restore the copy, use another bucket, or delete the index.

**Remainder.** The recovery deletes the former WAL, so a recovered history that is longer than the copy and differs from it is noticed only
if a run came before the recovery. A recovery by a controller of 0.2.0 stores no end.

**Cost.** Such a tenant has no new backup until the operator chooses, also if the additional WAL has no commit. The comparison reads every
batch once.

**Test.** `test_copy_keeps_the_commits_that_a_recovery_has_lost` in `tests/integration/operations/test_copies_after_recovery.py` failed without the fix.
