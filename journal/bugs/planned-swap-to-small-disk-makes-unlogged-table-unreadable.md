# A planned swap to a small disk made an unlogged table unreadable

**Found by** an independent tester (a model) of the core.

**Symptom.** `tenant swap` to an agent with too little disk exited with 0. Each use of the table then failed with `53100` until the tenant moved again.

**Cause.** Nothing compared the size of the unlogged relations with the successor's free space.

**Fix.** The successor states its usable space, including file caches, in its stop request. The old agent refuses before it drains a session if the relations do not fit there.
Saved relations that do not fit on the old machine either do not count. An urgent swap skips the check.

**Regression.** An independent tester (a model) found that the first fix also counted saved relations that the term had dropped or truncated, so `DROP TABLE` did not end the refusal.
The compute now records such a drop in a local file (`wal/startup/saved_forks.h`), because a stop must not wait for a page server. `test_rows_that_were_removed_*` shows it.

**Cost.** A drain waits while no candidate has the space. An agent of 0.2.0 on either side does not check.

**Test.** `test_swap_to_a_disk_without_space_for_the_unlogged_tables_is_refused` in `tests/integration/swaps/test_disk_isolation.py`. It failed without the fix.
