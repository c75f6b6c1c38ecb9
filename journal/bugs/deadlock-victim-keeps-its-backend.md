# The victim of a backend deadlock could not catch `40P01`, or kept its backend

**Found by** an independent tester (a model), in [the previous fix](two-phase-end-misses-reserved-backend.md).

**Symptom.** PL/pgSQL's `deadlock_detected` did not catch the error. If the waiters retried in a subtransaction, the moved session that could end the prepared
transaction got `53300`.

**Cause.** The error was a cancel whose SQLSTATE was replaced only when it was reported. The end of a subtransaction releases no backend.

**Fix.** The backend raises `40P01` itself. The second one in a transaction or command is fatal, like PostgreSQL's recovery conflict in a subtransaction.

**Cost.** A waiter that retries without ending its transaction is disconnected.

**Test.** `test_lock_waiter_can_catch_the_deadlock_error` and `test_lock_waiter_that_retries_in_its_transaction_loses_its_backend` in
`tests/integration/compute/test_two_phase_end_at_backend_limit.py`. Both failed without the fix. Their set-up now waits for the lock waiters. It used to wait for a log
entry that the reopening of idle sessions also causes, so on a loaded machine the moved session found a free backend in 5 of 12 runs.
