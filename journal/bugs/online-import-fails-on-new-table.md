# An online import was purged because the source got a table during the copy

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

A new partition made the import fail after its whole copy with "relation does not exist".

## Cause

`CREATE SUBSCRIPTION` needs each table that is published when it runs, and cannot select tables.

## Fix

The subscription is created without a connection, and the import enters the copied tables into `pg_subscription_rel`. It then names the
other tables and keeps the tenant, where the user adds them as any later one.

The first version printed the warning of `connect = false` in every import, as a second tester (a model) found.

## Cost

None.

## Test

`test_import_keeps_the_tenant_if_the_source_gets_a_table` in `tests/integration/tenants/test_import_concurrent_changes.py` failed with
0.2.0.
