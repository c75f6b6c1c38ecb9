# A terminated statement was repeated after a crash

## Found by

An independent tester (a model).

## Symptom

`pg_terminate_backend` ended a `DELETE`, and the primary crashed within 200 ms. The proxy reopened the session, and the `DELETE`
committed.

## Cause

The fatal error of a termination equals that of a shutdown, so the proxy took it for a part of the crash.

## Fix

The gateway tells the proxy when it signals a session. That session ends once the outcome of its request is known. An older proxy
ignores this, or fails to restore the session with `57P01`.

## Cost

One more link message for each termination. A compute that crashes before it has sent that message still leaves a request to be
repeated.

## Test

`test_terminated_statement_is_not_repeated_after_a_crash` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed
without the fix.
