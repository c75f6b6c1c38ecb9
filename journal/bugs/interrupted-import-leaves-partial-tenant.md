# An interrupted import left a partial tenant

## Found by

An independent tester (a model).

## Symptom

After SIGTERM, the tenant served a part of the rows like any other tenant, and the dump stayed on disk.

## Cause

The command had no signal handler.

## Fix

SIGINT, SIGTERM, SIGHUP and a closed terminal end the running program or statement, and count as a failure, which deletes the
tenant, the dump, the slot and the publication. For the case of SIGKILL, `app` cannot log in until the copy is complete.

## Cost

None.

## Test

In `tests/integration/tenants/test_import_failures.py`, the tests of interrupted and killed imports failed without the fix.
