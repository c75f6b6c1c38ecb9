# baton.wait_for_lsn blocked the replay that it awaited

## Found by

An independent tester (a model), testing replicas.

## Symptom

After a replica had been cut off for 14 s, the call failed with `57P03`, and replay stood still for all sessions meanwhile.

## Cause

The primary had removed rows that the snapshot of the waiting statement could see. Replay waits for such a transaction to end.

## Fix

A statement that consists of the call gives up its xmin while it waits, if the backend has no other snapshot. Outside a transaction block it also
releases its virtual transaction lock, since replay may have found the xmin just before. A statement that reads rows after the call, or beside an
open cursor, needs its snapshot and can still conflict, like any query.

## Failed attempts

The first version did not recognize the call under `EXECUTE` or `LIMIT`, as a tester (a model) found.

## Still open

In those other forms, the snapshot is in use after the call, so giving it up could return wrong rows. Replay cannot pass it either. The call could fail at once
instead of at its timeout, but only the startup process knows for whom it waits, and that needs a further patch of PostgreSQL, which was not attempted.
`test_wait_for_lsn_in_a_function_does_not_delay_replay` in `tests/known_issues/test_open_session_bugs.py` shows it. The default `hot_standby_feedback` makes it rare.

## Cost

None.

## Test

`tests/integration/compute/test_replay_wait.py`. Its first test failed without the fix.
