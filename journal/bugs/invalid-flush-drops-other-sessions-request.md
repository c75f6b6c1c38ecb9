# An invalid Flush made a backend skip another session's request

**Found by** an independent tester (a model).

**Symptom.** An idle session sent a Flush with a body. The next session on that backend got only ReadyForQuery for its
`INSERT`, which was not executed.

**Cause.** A Flush does not begin a request, so the session was released although the error had made PostgreSQL skip input
until a Sync.

**Fix.** Every error marks its session as inside a request, which only ReadyForQuery ends.

**Cost.** None.

**Test.** `test_invalid_flush_does_not_skip_the_request_of_another_session` in
`tests/integration/sessions/test_session_isolation.py`. It failed without the fix.
