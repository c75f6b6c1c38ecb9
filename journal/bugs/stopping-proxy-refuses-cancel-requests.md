# A stopping proxy refuses cancel requests (open)

## Found by

An independent tester (a model).

## Symptom

After SIGTERM, a canceled `UPDATE` commits. Its reply says so.

## Cause

The proxy closes its listeners while statements continue for 10 s.

## Fix

None.

## Failed attempts

Keeping the listeners open and refusing sessions with `57P03` passed the test. But asyncpg tries its next host only after a socket
error, and a TCP load balancer notices only a closed port, so new connections failed during each rolling restart. That is worse,
and was undone.

Resetting each connection whose first packet is no cancel request does not work either. Against a mock server that did so, libpq 15 never
tried its second host, and asyncpg tried it only with TLS.

## Why no fix exists

The only refusal after which every driver and load balancer uses another proxy is that of the TCP handshake. Cancel requests and sessions
share a port, and differ only in what follows that handshake. A cancel request that reaches another proxy is still forwarded.

## Test

`tests/known_issues/stopping-proxy-refuses-cancel-requests`, which still fails.
