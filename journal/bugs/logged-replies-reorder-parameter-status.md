# A later request's ParameterStatus preceded earlier rows

**Found by** an independent tester (a model).

**Symptom.** A crash lost the replies to three committed requests, of which the last set `client_encoding`. The client got the new value before the second
request's row, and decoded that row wrongly.

**Cause.** A logged reply has no ParameterStatus. The proxy inserted the successor's final values into the first logged reply.

**Fix.** The backend predicts the ParameterStatus messages before its commit, and logs them with the reply. No reply waits for a successor any more.

**Failed attempt.** The successor's values first went into the reply whose record changed the settings. Two such replies then gave `08007`, even for settings that have no
ParameterStatus, and a session that ended before it had a successor got none.

**Limits.** `is_superuser` changes during the commit, so the successor reports it later. A reply is not logged if a reported value is not ASCII, because its conversion could fail.

**Cost.** Each commit tests the flags of 14 settings. Not measured.

**Test.** `tests/integration/proxy/test_logged_pipeline_replies.py`. The cases `last` and `both` failed without the fix.
