# A slow login has a healthy primary replaced

## Found by

Independent testers (models).

## Symptom

One login waited over 4 s for a lock on `pg_authid`, for a page server, or for the pause of a planned swap. The primary was replaced without a drain,
which rolled back every open transaction and emptied unlogged tables.

The third trigger was new: [a drain's pause](lock-queue-outlasts-drain.md) had become longer, and
[a failure report](planned-swap-hides-failure.md) had begun to override a planned swap.

## Cause

The proxy reported the compute as unreachable for as long as a login had no answer.

## Fix

While a login is slow, the proxy opens a separate connection to the compute's gateway, whose answer needs no catalog, page or backend. Only the
lack of that answer counts toward a swap.

## Cost

One further connection per compute every 0.5 s while a login is slow. A stopped gateway is replaced about 0.5 s later.

## Test

`tests/integration/proxy/test_slow_logins.py`. The cases of the catalog lock and of the drain fail without the fix; the third shows that a stopped
gateway is still replaced.
