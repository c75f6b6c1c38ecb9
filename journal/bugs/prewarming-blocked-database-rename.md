# Prewarming blocked the rename of a database

## Found by

An independent tester (a model), testing swaps.

## Symptom

After a swap, `ALTER DATABASE ... RENAME` failed with `55006`, although no client used the database. `DROP DATABASE` and a copy have the same check.

## Cause

The workers that load hot pages stay connected until they finish, and PostgreSQL ends only autovacuum workers for such a statement.

## Fix

They carry autovacuum's flag, so these statements end them. So does a statement that waits `deadlock_timeout` for one of their locks.
They appear with the role of the database's owner, which `DROP DATABASE ... WITH (FORCE)` checks; a tester (a model) found that case after the first fix.

## Cost

The remaining pages are then read on demand.

## Test

`tests/integration/swaps/test_prewarming.py`. It failed without the fix.
