# An import loaded the rows of extensions in the wrong order

## Found by

An independent tester (a model) of imports.

## Symptom

After `--check` had passed, the import of a PostGIS topology violated a foreign key, and a generated column could not find a custom SRID.

## Cause

Parallel jobs loaded all tables by size. An extension's foreign keys exist by then, and expressions of other tables can read its rows.

## Fix

One job restores the tables of extensions first, in the order of the dump.

## Cost

One more run of `pg_restore`; not measured.

## Test

`test_rows_of_extensions_precede_those_that_need_them` in `tests/integration/tenants/test_import_settings.py` failed with 0.2.0.
