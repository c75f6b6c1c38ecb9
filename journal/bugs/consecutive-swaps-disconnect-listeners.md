# Consecutive planned swaps disconnected listeners

**Found by** an independent tester (a model) of the clients.

**Symptom.** When one `tenant swap` followed another at once, idle listeners ended with `57P01`.

**Cause.** A moved listener needs a new backend. The next drain paused the scheduler while some still waited for theirs, so they skipped a term and could have missed notifications.

**Fix.** Until its deadline, a drain does not pause while such a session waits.

**Cost.** A swap can wait up to its drain timeout for these backends. A listener whose proxy has not reached the term at all before the next handover is still disconnected.

**Test.** `test_listener_that_still_waits_for_its_backend_survives_the_next_swap` in `tests/integration/swaps/test_listener_handover.py`. It failed without the fix.
