# An error for a Close message shifted a driver's replies

## Found by

An independent tester (a model).

## Symptom

After a crash, node-postgres closed a cursor and got `40001`. It sent a second Sync, and each later query got the previous reply.

## Cause

The proxy sent the error in place of CloseComplete. PostgreSQL never fails a Close.

## Fix

The session ends with `57P01` if only Close messages remain of the failed request.

## Cost

Such a session must reconnect.

## Test

`test_close_of_a_lost_portal_ends_the_session` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed without the
fix.
