# An imported tenant exposed Baton's own objects

## Found by

An independent tester (a model).

## Symptom

After an import with another locale, a dump had `CREATE EXTENSION baton`, and a publication `FOR ALL TABLES` had `baton.tokens`.
Stock PostgreSQL could use neither.

## Cause

PostgreSQL omits both only by their OIDs, and the import creates the extension again with those of user objects.

## Fix

Patch 94 omits the extension's table from publications, and the extension from the bundled `pg_dump`. That also covers existing
tenants.

## Cost

None.

## Test

`test_tenant_has_the_locale_of_the_source_and_exposes_no_object_of_its_own` in `tests/integration/tenants/test_import_results.py`
failed without the fix.

## What remains

Another distribution's `pg_dump` needs `--exclude-extension=baton` for such a tenant.
