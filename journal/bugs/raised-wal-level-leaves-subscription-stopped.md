# A subscription stayed stopped after `wal_level` was raised

## Found by

An independent tester (a model), in the area `replication`.

## Symptom

A tenant that was suspended with `wal_level=replica` did not run its subscription after the level was raised, and the publisher
retained WAL.

## Cause

Only a connection resumes a suspended tenant.

## Fix

`tenant set wal_level=logical` connects to the tenant, as `tenant create` does.

## Cost

That command now needs a proxy, and starts a suspended tenant.

## Test

`tests/integration/tenants/test_raised_wal_level.py` failed without the fix.
