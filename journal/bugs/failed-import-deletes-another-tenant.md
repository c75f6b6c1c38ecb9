# A failed import deleted a later tenant of the same name

## Found by

An independent tester (a model).

## Symptom

An operator deleted the tenant of an import that hung, and used the name again. When the first command failed, it deleted the new
tenant.

## Cause

Its cleanup deleted by name.

## Fix

The request names the timeline that the import created, and the controller deletes no other.

## Cost

None. A controller of an earlier release ignores the timeline.

## Test

`test_failed_import_spares_a_later_tenant_of_its_name` in `tests/integration/tenants/test_import_failures.py` failed without the
fix.
