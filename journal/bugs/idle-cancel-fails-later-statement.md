# A cancel request failed a statement that was sent after it

## Found by

Two independent testers (models).

## Symptom

A cancel request for an idle pipeline failed its next statement 2 s later. About 1% of the `pg_cancel_backend` calls that
coincided with the end of a statement failed the session's next one. A replica session ignored cancel requests after it had
moved to another relay thread.

## Cause

A cancel named only a request's number. That covers all later messages up to the Sync, and the gateway could read the number
of a request that did not exist yet. A moved replica session kept its old numbers in the gateway.

## Fix

The gateway also records how much input the session had received, and the backend cancels only a message that starts below
that position. The gateway reads signals before client input, and takes the request number of a session that moves. The proxy
ignores a cancel request while the client awaits no reply.

## Cost

None beyond a counter.

## Test

`test_cancel_of_idle_pipeline_spares_later_statements` in `tests/integration/proxy/test_cancel_requests.py`, which failed
without the fix. The race of `pg_cancel_backend` and the moved replica session have no test of their own.
