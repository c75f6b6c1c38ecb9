# An unlogged table counted toward the storage quota

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

After a planned swap, an unlogged table counted as `current_bytes`, even once a crash had emptied it.

## Cause

A clean stop saves unlogged relations on the page servers, whose sizes included every fork.

## Fix

A page server's size omits relations with an init fork. For `pg_database_size`, the primary adds the saved relations that it has not downloaded yet.

## Cost

None measured. Pages that a crash has made obsolete still count as `retained_bytes`, until the table is saved again, truncated or dropped.

## Test

`test_unlogged_table_never_counts` in `tests/integration/tenants/test_storage_quota.py`. It failed without the fix.
