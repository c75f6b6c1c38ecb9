# A cursor got a second snapshot after a crash

## Found by

An independent tester (a model).

## Symptom

asyncpg opened a cursor as a transaction's first statement, and another session deleted the rows. After a crash the cursor
returned none.

## Cause

The proxy repeated an answered Bind, although that takes the portal's snapshot.

## Fix

A BindComplete rules out a repetition, unless the completion of a statement such as `BEGIN` follows it at once.

## Failed attempts

An independent tester (a model) found two gaps in the first version. The completion of a Query behind
the Bind counted as the portal's. And a flushed Bind ruled out a repetition although its Execute and Sync had been sent too.
`recovery_test.cc` covers both.

## Cost

A driver that waits between Bind and Execute gets `40001` if a crash falls there.

## Test

`test_bound_cursor_gets_no_second_snapshot` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed without the
fix.

An independent tester (a model) found that an empty query behind the Bind still hid the portal.
`RecoveryTest.EmptyQueryDoesNotCloseABoundPortal` covers that.
