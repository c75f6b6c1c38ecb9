# A terminated statement was repeated after its link was cut

## Found by

An independent tester (a model), from the code. It was reproduced later with packet filters.

## Symptom

`pg_terminate_backend` ended a `DELETE` and returned true while the compute's packets to the victim's proxy were dropped. The link was
then reset, or the primary crashed. The proxy repeated the `DELETE`, which committed. An idle victim continued as well.

## Cause

Only a link message told the proxy of the termination, and nothing acknowledged it.

## Fix

- The caller writes a [request record](../../docs/formats/request-record.md) for the victim, and its reply waits until that is on a
  quorum. A proxy reads the WAL before it repeats anything, and ends such a session with `57P01`. An older proxy reports `08007`.
- The compute remembers the terminated sessions, and refuses to open them again. That also covers idle sessions and replicas.

## Still open

A victim without an outstanding request continues if its link is cut and its compute is replaced before the proxy reaches it again.
No statement is repeated. Its proxy reads no WAL for such a session. Doing so would make every idle session depend on a WAL scan at
each crash, and end it if that fails, which is worse.

## Cost

About 60 bytes of WAL and one flush for each call, and 128 kB of shared memory. Not measured.

## Test

`test_terminated_*` in `tests/integration/proxy/test_lost_link_messages.py`, which failed without the fix, and
`RecoveryTest.LoggedTerminationEndsSessionWithoutUnknownOutcome`. The open case [was fixed later](idle-session-outlives-termination.md).
