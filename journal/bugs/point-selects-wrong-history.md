# A time or an LSN selected the wrong history

**Found by** an independent tester (a model).

**Symptom.** After an undone restore, `--at LSN` returned a state of the undone history. A time in a history that a recovery had
replaced returned the end of an older one.

**Cause.** `select_branch_point` searched the retained histories by age. No record named its parent, and a missing history was
skipped.

**Fix.** `parent_timelines` records the ancestry, which an LSN follows. A search stops at a missing history. For a timeline of an
earlier release, an LSN is accepted only if exactly one former timeline wrote it.

**Cost.** About 20 bytes of the tenant's record for each restore.

**Test.** `test_lsn_selects_the_ancestry_before_an_undone_history` and
`test_time_in_a_history_that_a_recovery_replaced_is_refused` in `tests/integration/tenants/test_restore.py`. They failed without
the fix.
