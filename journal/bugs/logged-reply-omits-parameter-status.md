# A reply from the log left the driver with the previous encoding

## Found by

An independent tester (a model), area `proxies`.

## Symptom

A request committed and changed `client_encoding`, or ended a `SET LOCAL` of it, and a crash lost its reply. The driver
encoded its next statement in the previous encoding, and stored wrong text without an error.

## Cause

PostgreSQL sends ParameterStatus after the commit, so the logged reply lacks it. The proxy completed that reply before the
next compute had reported the session's parameters.

## Fix

The proxy withholds a logged reply's ReadyForQuery until the next compute has opened the session, and inserts the changed
parameters before it. If the session ends first, the reply is completed before the fatal error.

## Cost

Such a reply waits for the session to be reopened; not measured.

## Test

`test_logged_reply_reports_changed_parameters` in `tests/integration/proxy/test_request_outcomes.py`, which failed without
the fix, and the `LoggedReply*` tests in `src/proxy/session/recovery_test.cc`.
