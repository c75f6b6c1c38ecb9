# A reply from the log left the driver with the previous encoding

## Found by

An independent tester (a model).

## Symptom

A request committed and changed `client_encoding`, or ended a `SET LOCAL` of it, and a crash lost its reply. The driver
encoded its next statement in the previous encoding, and stored wrong text without an error.

## Cause

PostgreSQL sends ParameterStatus after the commit, so the logged reply lacks it. The proxy completed that reply before the
next compute had reported the session's parameters.

## Fix

The proxy withholds a logged reply's ReadyForQuery until the next compute has opened the session, and inserts the changed
parameters before it. If the session ends first, the reply is completed before the fatal error.
[Logging those messages](logged-replies-reorder-parameter-status.md) has since replaced this.

## Failed attempts

In the first version, sending the start of that reply restarted the wait limit. The history checker's scenario `degradation` showed a write that took
13.1 s on a proxy that reached no successor. `test_logged_reply_without_a_reachable_successor_ends_at_the_wait_limit` fails with that version.

## Cost

Such a reply waits for the session to be reopened; not measured.

## Test

`test_logged_reply_reports_changed_parameters` in `tests/integration/proxy/test_request_outcomes.py`, which failed without
the fix, and the `LoggedReply*` tests in `src/proxy/session/recovery_test.cc`.
