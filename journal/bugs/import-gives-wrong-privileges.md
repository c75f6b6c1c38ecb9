# An import gave roles other privileges than they should have

## Found by

Two independent testers (models).

## Symptom

`app` read hidden rows through a superuser's view or a partition, removed them with `TRUNCATE`, and granted itself roles with
`BYPASSRLS` or `REPLICATION`. A restricted `app` of the source gained `CREATEROLE` and `CREATEDB`. Privileges on parameters were
lost.

## Cause

`app` got every privilege on each of a superuser's relations, and administered each role that is no superuser. Only two of its
attributes were copied, and `pg_parameter_acl` was not read.

## Fix

`app` gets no `TRUNCATE` or `REFERENCES` on a table with row-level security, and nothing on that table's unprotected parents and
partitions. It gets nothing on a view that reads such a table, or a restricted catalog, as its owner. The same holds for a
materialized view that may have stored such data. Roles with `BYPASSRLS`, `REPLICATION` or a predefined role are treated like
superusers. The remaining attributes and the privileges on parameters are copied.

## Cost

Where an owner is such a role, `app` can use its tables but not alter them, until the superuser grants it the role. Tenants that
were imported earlier keep their grants.

## Test

In `tests/integration/tenants/test_import_results.py`, `test_default_role_bypasses_no_row_security` and
`test_role_app_keeps_its_attributes` failed without the fix.
