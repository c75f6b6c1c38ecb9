# A listener in an isolated zone stayed connected

**Found by** an independent tester (a model).

**Symptom.** A proxy was partitioned together with the old primary. Its idle listeners got neither the successor's notifications nor an error, and an idle
session still held an advisory lock that the successor had granted again.

**Cause.** Without a confirmation of the term, the proxy ended only the sessions with an outstanding request.

**Fix.** It also ends those whose state cannot move after a crash.

**Cost.** A proxy cannot tell a partition from a keeper outage. An outage of over 8.5 s therefore ends idle sessions with `LISTEN`, an advisory lock,
a temporary table or a held cursor, even if no swap follows.

**Test.** `tests/integration/proxy/test_isolated_pinned_sessions.py`, which failed without the fix.
