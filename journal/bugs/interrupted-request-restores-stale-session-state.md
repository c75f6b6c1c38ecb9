# After `40001`, a session continued with older state

## Found by

An independent tester (a model).

## Symptom

A crash interrupted a result. Afterwards a Bind of the unnamed statement executed the previous one, a `DELETE`; a closed
statement existed again; and `currval()` went backward. A crash in a statement's first named execution disconnected the session.

## Cause

A backend reported its session's state only with ReadyForQuery and Flush. The proxy ended such a session only for a list of
command tags and a named Parse.

## Fix

Each part of a reply now carries the changes of prepared statements, sequence values, libraries and the random state. It only
reads them, because it can be sent in the middle of a statement, and the next full report corrects an entry that has returned
to its stored value. The proxy marks the unnamed statement as lost if a failed request replaces it, so its use ends the
session. Settings survive a rollback only after a commit, so a request that has shown a statement that can commit ends the
session.

## Cost

A few bytes and a map lookup per changed entry in a reply above 32 kB; not measured. A procedure that is still running and
has committed only a `SET` still loses that setting.

## Test

`test_session_keeps_the_state_that_a_partial_reply_has_shown` in `tests/integration/proxy/test_interrupted_pipelines.py`,
which failed without the fix.
