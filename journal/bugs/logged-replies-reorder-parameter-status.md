# A later request's ParameterStatus preceded earlier rows

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A crash lost the replies to three committed requests, of which the last set `client_encoding`. The client got the new value before the second
request's row, and decoded that row wrongly.

**Cause.** A logged reply has no ParameterStatus. The proxy inserted the successor's final values into the first logged reply.

**Fix.** They go into the reply whose record changes the settings. If two replies may change parameters, the values between them are unknown, and the
requests behind the first get `08007`.

**Limits.** If the session ends before a successor has opened it, its logged replies still arrive without any ParameterStatus.

**Cost.** That `08007`. An independent tester (a model), area `last fixes`, showed that it also follows changes of settings that have no
ParameterStatus, whose replies were right before. That case is open, in `tests/known_issues/test_open_reply_bugs.py`; the wrong rows were worse.

**Test.** `tests/integration/proxy/test_logged_pipeline_replies.py`. The cases `last` and `both` failed without the fix.
