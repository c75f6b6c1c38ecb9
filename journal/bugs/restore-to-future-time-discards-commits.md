# A restore to a future time discarded commits

**Found by** an independent tester (a model), in the area of management.

**Symptom.** The restore succeeded, and the commits that were acknowledged while it ran were missing.

**Cause.** Any later time selected the commit position at the operation's plan.

**Fix.** A restore, a branch and an undeletion wait for a time up to 5 s ahead, and refuse a later one.

**Cost.** Up to 5 s if a client's clock is ahead.

**Test.** `test_ambiguous_arguments_change_nothing` and `test_point_just_ahead_of_the_clock_is_awaited` in `tests/integration/operations/test_arguments.py`. They failed without the fix.
