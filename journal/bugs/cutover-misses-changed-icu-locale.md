# A cutover missed a changed ICU locale and a privilege in `information_schema`

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

The tenant sorted in the former order of a replaced collation, and granted access that the source had revoked.

## Cause

The locale's column has another name before PostgreSQL 17, so it was not compared. Neither a dump nor `pg_init_privs` has the privileges in
`information_schema`.

## Fix

The locale is compared in the tenant's canonical form. The import copies those privileges, and the cutover compares them with those of
`initdb`.

The first version failed for a source that had dropped `information_schema`, as a second tester (a model) found.

## Cost

None.

## Test

`test_cutover_names_each_change_of_one_database` in `tests/integration/tenants/test_cutover_comparison.py` failed with 0.2.0.
