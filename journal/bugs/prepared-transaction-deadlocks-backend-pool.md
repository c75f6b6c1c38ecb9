# The waiters of a prepared transaction kept it from ending

**Found by** an independent tester (a model).

**Symptom.** About 300 sessions waited for a row lock of a prepared transaction. `COMMIT PREPARED` got `53300` after 10 s, as did every
other request of an ordinary role, until a superuser ended the transaction.

**Cause.** `PREPARE TRANSACTION` releases the session's backend, and the waiters took all of them.

**Fix.** At the limit, a request that starts with `COMMIT PREPARED` or `ROLLBACK PREPARED` moves to the
[pool that may use a reserved connection](pool-exhaustion-stalls-tenant.md).

**Limits.** A new connection still gets `53300` at the limit, as in PostgreSQL, and so does a session that must first be reopened after a swap.
The reserved backend is unavailable while a Parse waits in it for a table lock. A superuser can log in in all these cases.

**Cost.** None.

**Test.** `test_prepared_transaction_ends_while_its_waiters_hold_every_backend` in `tests/integration/compute/test_backend_pool.py`. Both
cases failed without the fix.
