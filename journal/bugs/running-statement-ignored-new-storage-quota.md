# A running statement ignored a new storage quota

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

After `tenant set --storage-quota 64MB`, a running procedure loaded 200 MB. After a raise, it failed at the old quota.

## Cause

The limit was a process's own setting, which a backend reloads only between statements.

## Fix

The postmaster publishes the limit in shared memory.

## Cost

None.

## Test

`test_running_statement_obeys_a_new_quota` in `tests/integration/tenants/test_storage_quota.py`. It failed without the fix.
