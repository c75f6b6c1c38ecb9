# A write that prepared a large statement and lost its reply ended its session

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A request prepared a statement of 5 kB and committed a write, and a crash lost its reply. The client got the result, and then `57P01`.

**Cause.** A commit record had room for 4 kB of state changes.

**Fix.** Longer changes precede the request record, where a proxy of 0.2.0 ignores them.

**Failed attempts.** None.

**Cost.** Such a request writes the statement's text to the WAL once per commit. Not measured. Above 16 MB of changes in one request, the session still ends.

**Test.** `test_session_keeps_a_large_statement_that_a_request_with_a_lost_reply_has_prepared` in `tests/integration/proxy/test_logged_pipeline_replies.py`,
which failed without the fix.
