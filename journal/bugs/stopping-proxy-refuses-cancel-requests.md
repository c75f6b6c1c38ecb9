# A stopping proxy refuses cancel requests (open)

## Found by

An independent tester (a model), area `proxies`.

## Symptom

After SIGTERM, a canceled `UPDATE` commits. Its reply says so.

## Cause

The proxy closes its listeners while statements continue for 10 s.

## Fix

None.

## Failed attempts

Keeping the listeners open and refusing sessions with `57P03` passed the test. But asyncpg tries its next host only after a socket
error, and a TCP load balancer notices only a closed port, so new connections failed during each rolling restart. That is worse,
and was undone. Cancel requests and sessions share a port, so it cannot refuse only the latter.

## Test

`tests/known_issues/stopping-proxy-refuses-cancel-requests`, which still fails.
