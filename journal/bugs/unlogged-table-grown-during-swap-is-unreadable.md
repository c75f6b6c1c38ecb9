# An unlogged table that grew during a swap moved to a disk without room for it

**Found by** an independent tester (a model) of swaps.

**Symptom.** A transaction filled an unlogged table while `tenant swap` waited for it. On the successor, each use of the table failed with `53100`.

**Cause.** The old agent compared the tables' size with the successor's offer only before the drain of sessions.

**Fix.** It compares them again after the drain. If the successor cannot raise its offer, the primary resumes.

**Cost.** One more measurement while clients wait, and one more request if the tables have outgrown the offer; not measured. A swap that is refused at that point has already interrupted long transactions.

**Test.** `test_unlogged_table_that_grows_during_the_drain` in `tests/integration/swaps/test_disk_isolation.py`. It failed without the fix.
