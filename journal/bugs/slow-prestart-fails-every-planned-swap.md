# A slow prestart failed every planned swap

**Found by** an independent tester (a model) of swaps.

**Symptom.** If a postmaster needed over `start_timeout` to reach its start gate, no planned swap succeeded, although a start after a crash did.

**Cause.** A prestart before the election had one `start_timeout`, which doubles only after an election.

**Fix.** It has the limits of any start: `start_timeout` without progress, and 30 times that in total.

**Cost.** None known.

**Test.** `test_planned_swap_waits_for_a_slow_prestart` in `tests/integration/swaps/test_local_start_failures.py`. It failed without the fix.
