# A view of an ordinary role `postgres` gained the superuser's privileges

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

A view that the source refused showed its table in the tenant. A materialized view ran another role's function as the superuser.

## Cause

The check for renaming that role considered views only with row-level security.

## Fix

It also counts a view or rule over a relation on which the role lacks a privilege, and a materialized view or index that directly calls
another ordinary role's function.

## Cost

More imports rename the role.

## Test

`test_view_of_an_ordinary_role_postgres_gains_no_privilege` and `test_function_of_another_role_does_not_run_as_the_superuser` in
`tests/integration/tenants/test_import_privileges.py` failed with 0.2.0.
