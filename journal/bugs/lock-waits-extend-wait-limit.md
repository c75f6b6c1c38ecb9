# Lock waits before an outage delayed its error

**Found by** the history checker's scenario `keepers`, once. That history was not kept.

**Symptom.** A write that waited for locks before and after the loss of a quorum got its error after 13.4 s instead of at most 12 s.

**Cause.** The proxy cannot see lock waits, and exempted 2 s or more on a healthy link from the wait limit. The workload's `lock_timeout` of 1 s applies to each lock,
and a write can wait for several.

**Fix.** Time on a healthy link is exempt only from half of the wait limit on. A request that has had less, and is in an outage when the limit expires, fails then.

**Rejected.** Applying the limit after the outage has ended. The proxy would end a running statement on a healthy cluster, because it had first waited for a swap.
So a request can still take an outage's time plus that of the lock waits after it.

**Cost.** A request that began less than 5 s before an outage survives a shorter one: in the worst case 5.3 s instead of 8.5 s.

**Test.** `test_wait_limit_includes_a_lock_wait_before_the_loss_of_a_quorum` in `tests/integration/proxy/test_running_requests.py` failed without the fix.
