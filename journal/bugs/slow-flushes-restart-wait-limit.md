# Slow flushes restarted a request's wait limit

**Found by** the history checker's scenario `keepers`, while [the test machine's disk stalled](../test-storage.md).

**Symptom.** 25 requests got their errors after 17.7 to 19.7 s. The keepers' flushes had taken seconds before the quorum was lost.

**Cause.** The proxy exempts the first 2 s of each flush, so that slow flushes do not end a long statement. Two such periods made it take the request for a running
one, which resets the wait. It did so even while it held the request's reply for that flush. The history does not show the proxy's state, so this follows from the code and the test.

**Fix.** While a session's next reply waits for a commit, a flush counts from 0.5 s on, like any outage.

**Open.** An independent reviewer (a model) delayed all keepers' writes by 7, 3.5 and 1.5 s in turn. Bulk writes and two-phase commits then still took 12.2 to 19.6 s.
Their backends await flushes themselves, which the proxy cannot tell from a running statement, so the compute would have to report that wait. This was not tried.
`test_backend_that_awaits_slow_flushes_gets_its_error_at_the_wait_limit` in `tests/known_issues` is an expected failure.

**Cost.** A reply that waits for consecutive flushes of 0.5 to 2 s now ends with `08007` at the wait limit.

**Test.** `test_slow_flush_before_a_hung_one_does_not_restart_the_wait_limit` in `tests/integration/proxy/test_stalled_commits.py`. Without the fix the error took 18.4 s.
