# A page server's clock made a restore drop commits

**Found by** an independent tester (a model) of the core.

**Symptom.** After one swap beside a page server whose clock was ahead, `tenant restore --at TIME` succeeded with 1 of 101 rows, for every
time within that offset.

**Cause.** A term begins with abort records for the reserved transaction ids, which the page server stamped with its own clock. A restore
point ends before the first transaction record with a later time.

**Fix.** Those records have the time of the log's last transaction, and an abort record with exactly that time is no restore point.

**Failed attempt.** At first they still counted as transaction ends. A restore to a time between the last commit and a crash then included all WAL up to
the crash, such as a later `setval` or half of a `DROP DATABASE`. An independent tester (a model) of the core found this.

**Remainder.** Such records in existing WAL keep their time. A primary's own clock [had the same effect](agent-clock-makes-restore-drop-later-commits.md).

**Cost.** None.

**Test.** `test_swap_beside_a_pageserver_whose_clock_is_ahead` in `tests/integration/tenants/test_clock_offsets.py` failed without the fix.
`test_branch_at_a_time_omits_later_effects_before_a_crash` failed on the first attempt.
