# An imported `app` that had only the privileges of `PUBLIC` bypassed row-level security

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

The role saw one row in the source, and all rows in the tenant.

## Cause

A role that no object names counted as unused, so it became a member of the owners.

## Fix

`app` also counts as used if it can log in and reaches a table or a `SECURITY DEFINER` function.
Every tenant has an `app`, so in one this needs a table with row-level security and an ordinary owner.

## Cost

An unrelated role of that name on the source's server limits the tenant's `app` if `PUBLIC` has such a privilege. `--map-role app=NAME`
avoids that.

## Test

`test_role_app_without_grants_of_its_own_keeps_its_rows` in `tests/integration/tenants/test_import_privileges.py` failed with 0.2.0.
