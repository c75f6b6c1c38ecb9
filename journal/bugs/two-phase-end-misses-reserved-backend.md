# `COMMIT PREPARED` did not reach the reserved backend

**Found by** an independent tester (a model).

**Symptom.** While the waiters of a prepared transaction held every backend, its `COMMIT PREPARED` got `53300` if it had a comment, was the Bind of an
existing statement, or came from a session that had not yet been reopened after a swap.

**Cause.** [The earlier fix](prepared-transaction-deadlocks-backend-pool.md) recognized only an open session's Query or Parse that starts with the keywords.

**Fix.** The gateway skips comments and leading Close messages, and looks up the text of a bound statement. At the limit, the reserved pool also
opens the sessions that move to this compute.

**Listeners and lost transactions** would keep the reserved backend, so they need an ordinary one, and got `08007` or hung. Once one (other than an idle listener) has waited for 2 s while every open
transaction waits for a lock, the youngest waiter now fails with `40P01`, and such sessions go first. Aborting a waiter for any queued session was rejected: the next
waiter would take the backend, so a slow coordinator would fail them all in turn. The gateway takes no lock, so it does not check that the holder is a prepared transaction.

**Limits.** A moved session that a preloaded library pins can keep the reserved backend; a superuser can still log in.

**Failed attempts.** The first fix also opened sessions with `idle_session_timeout` in the reserved pool. An independent tester (a model)
showed that one of them then blocked every `COMMIT PREPARED`.

**Cost.** At the limit, a moved session is queued twice for its first request.

**Test.** `tests/integration/compute/test_two_phase_end_at_backend_limit.py`. All four cases failed without the fix.
