# `COMMIT PREPARED` did not reach the reserved backend

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** While the waiters of a prepared transaction held every backend, its `COMMIT PREPARED` got `53300` if it had a comment, was the Bind of an
existing statement, or came from a session that had not yet been reopened after a swap.

**Cause.** [The earlier fix](prepared-transaction-deadlocks-backend-pool.md) recognized only an open session's Query or Parse that starts with the keywords.

**Fix.** The gateway skips comments and leading Close messages, and looks up the text of a bound statement. At the limit, the reserved pool also
opens the sessions that move to this compute.

**Limits.** A listener is opened in its own pool, because it would keep the reserved backend. A session whose open transaction was lost needs an ordinary
backend for its rollback. A moved session that a preloaded library pins can keep the reserved backend; a superuser can still log in.

**Failed attempts.** The first fix also opened sessions with `idle_session_timeout` in the reserved pool. An independent tester (a model), area `tools`,
showed that one of them then blocked every `COMMIT PREPARED`.

**Cost.** At the limit, a moved session is queued twice for its first request.

**Test.** `tests/integration/compute/test_two_phase_end_at_backend_limit.py`. All four cases failed without the fix.
`tests/known_issues/test_open_two_phase_bugs.py` shows the remaining bugs of a listener and of a lost transaction.
