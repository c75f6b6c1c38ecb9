# A subscription stayed stopped after `wal_level` was raised

## Found by

An independent tester (a model).

## Symptom

A tenant that was suspended with `wal_level=replica` did not run its subscription after the level was raised, and the publisher
retained WAL.

## Cause

Only a connection resumes a suspended tenant.

## Fix

`tenant set wal_level=logical` connects to the tenant once, and prints a warning if it cannot.

## Failed attempts

The first version waited until it could log in. Another tester (a model) found that it then failed after 60 s if the superuser had
changed its own password.

## Cost

That command starts a suspended tenant.

## Test

The first test of `tests/integration/tenants/test_raised_wal_level.py` failed without the fix, and the second with its first
version.
