# `import --check --protect` left a protected tenant

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

The check failed, and its empty tenant blocked the import.

## Cause

The tenant was protected from its creation, so the command could not purge it.

## Fix

The import protects it once the copy is complete.

## Cost

None.

## Test

`test_protection_begins_once_the_copy_is_complete` in `tests/integration/tenants/test_import_obstacles.py` failed with 0.2.0.
