# A frozen proxy's queued session kept its locks

## Found by

An independent tester (a model).

## Symptom

A session still waited for a backend 10 s after its proxy froze. It then got one, locked a row, and kept the lock for as
long as the proxy stayed frozen.

## Cause

The gateway checks a silent link once, and `SessionTable::may_hold_locks` counted only active and immovable sessions.

## Fix

It also counts queued sessions, and input that a drain has paused. No other session can start a request without further
input on the link, which restarts the timeout.

## Cost

None: the proxy already sent heartbeats for these sessions.

## Test

`test_queued_session_of_a_frozen_proxy_keeps_no_lock` in `tests/integration/proxy/test_stalled_sessions.py`, which failed
without the fix.
