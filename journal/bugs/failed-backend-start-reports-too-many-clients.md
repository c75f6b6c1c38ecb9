# A backend that could not start was reported as `53300`

**Found by** a model's code review of the 30-minute check, and independent testers (models).

**Symptom.** A session on a replica without page servers, or one whose role had been dropped, waited for the wait limit and
then got "too many clients".

**Cause.** Every timeout in a pool's queue gave `53300`, and the error of a failed start was discarded while the pool had
another backend.

**Fix.** The timeout gives `53300` only if the pool was at the backend limit or its queue advanced in the last second.
Otherwise it gives the permanent error of the last start, or `57P03`. A start that fails for lack of a page server, or in a
conflict with replay, is repeated.

**Cost.** None.

**Test.** `test_backend_that_cannot_start_gives_57p03_at_the_wait_limit` in `tests/integration/proxy/test_proxy_replicas.py`,
which failed without the fix, and two tests of timeouts in `scheduler_test.cc`.
