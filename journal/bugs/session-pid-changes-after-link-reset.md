# A session's process id changed when its link was reset

## Found by

An independent tester (a model).

## Symptom

`pg_backend_pid()` no longer matched the id from the start of the connection.

## Cause

The session returned to the same compute while its previous attachment still had the id.

## Fix

The new attachment terminates the previous one, and waits up to 2 s for its end. That also releases its locks at once.

## Cost

That wait.

## Test

`test_session_keeps_its_process_id_when_its_link_breaks` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed
without the fix.
