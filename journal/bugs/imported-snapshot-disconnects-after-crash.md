# A crash disconnected a session with an imported snapshot

## Found by

An independent tester (a model).

## Symptom

After `SET TRANSACTION SNAPSHOT` and a crash, the next query got a disconnect instead of `40001`.

## Cause

The proxy repeated the `SET`, which failed on the successor. Any different reply ended the session.

## Fix

If only answered requests were repeated, the proxy closes that attachment and treats the transaction as lost, with the state from
the first attempt.

## Cost

One more attachment in that case.

## Test

`test_transaction_with_an_imported_snapshot_fails_on_a_usable_connection` in
`tests/integration/proxy/test_interrupted_sessions.py`, which failed without the fix.
