# A failed import hid a deleted tenant of its name

## Found by

An independent tester (a model).

## Symptom

After a failed import, `tenant undelete` returned the incomplete copy instead of the tenant that had been deleted before.

## Cause

The import deleted its tenant with the usual retention, so that was the latest deleted one.

## Fix

It purges its own timeline. While a controller of an earlier release runs, it does not ask for a purge, which that controller
would apply to every history of the name.

## Cost

None.

## Test

`test_failed_import_does_not_hide_a_deleted_tenant_of_its_name` in `tests/integration/tenants/test_import_failures.py` failed
without the fix.
