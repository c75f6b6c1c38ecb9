# A frozen proxy kept its sessions' locks

## Found by

An independent tester (a model).

## Symptom

A proxy was stopped with an open transaction. Clients of other proxies waited for its row lock for as long as it stayed
frozen.

## Cause

The compute detected a lost proxy only by TCP timeouts, and the kernel of a frozen process still answers.

## Fix

A proxy sends a heartbeat each second on a link with a session that is not idle or cannot move. After 10 s without input, the
gateway closes a link with such a session, which rolls its transactions back. The proxy later resolves them as after any
broken link. `Hello` announces the heartbeats, so an older proxy's links are not closed.

## Cost

One small message per second on such a link. A proxy that stalls for 10 s loses its open transactions and pinned sessions.

## Test

`test_locks_of_a_frozen_proxy_are_released_and_those_of_a_quiet_one_are_not` in
`tests/integration/proxy/test_stalled_sessions.py`, which failed without the fix.
