# An import made the initial superuser's views and functions subject to row-level security

## Found by

An independent tester (a model) of imports.

## Symptom

With `--map-role postgres=app`, a materialized view and a `SECURITY DEFINER` function saw no rows of a table that forces row-level security.

## Cause

A superuser that becomes `app` gets `BYPASSRLS` only if the database uses it. That was read from `pg_shdepend`, which never lists the role with OID 10.

## Fix

That role always counts as used.

## Cost

None.

## Test

`test_initial_superuser_that_becomes_app_still_bypasses_row_security` in `tests/integration/tenants/test_import_results.py` failed with 0.2.0.
