# A lost reply changed a function's literal

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A session first called a PL/pgSQL function in a write whose reply a crash lost. After `SET DateStyle`, the function's date literal had another
value.

**Cause.** Commit records omitted new literal records, so that those could not exceed the limit of 4 kB, which would disconnect the session.

**Fix.** A commit record has the new literal records that fit after the other changes. One that does not fit is still converted again.

**Failed attempts.** None.

**Cost.** The commit of a session's first call of such a function is longer. Not measured.

**Test.** `test_function_keeps_the_literal_that_a_request_with_a_lost_reply_has_converted` in `tests/integration/proxy/test_logged_pipeline_replies.py`. It
failed without the fix.
