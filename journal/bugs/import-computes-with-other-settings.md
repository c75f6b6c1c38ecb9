# An import computed indexes, generated columns and views with other settings than the source

## Found by

Independent testers (models) of imports.

## Symptom

An index on a function that depends on the time zone was corrupt after a successful cutover. Generated columns that cast `bytea` or `float8`
to text had other values, and materialized views that depend on `timezone_abbreviations` or `pg_trgm.similarity_threshold` had other rows.

## Cause

The restore had four settings of the source, and those only if it had a materialized view or a generated column with a user-defined function.
The database's settings were copied afterwards, and the server's were not. The checksums omitted the other generated columns.

## Fix

`SourceSettings` reads a list of parameters that affect results, and the custom ones that functions and views name. Every restore and refresh
uses them, and they become the database's defaults. Passing all parameters would include `role` and the timeouts, and `array_nulls = off` would
corrupt the dump's rows. Every generated column has a checksum.

No value suits an index if roles have different ones, and no catalog says which role has written it. The import and the cutover therefore
evaluate such indexes with each distinct set of values, and refuse a difference. They do so in the tenant, after the copy, because in the source
a superuser would run other roles' functions.

A second tester (a model) broke the first version of this fix:

- It stored a custom parameter of the role of `--from` for all roles, which let them pass a row-level policy. Such a value, also from the
  URL or `PGOPTIONS`, is now neither used nor stored.
- The index check skipped a custom parameter that only another role sets, and a type without binary output.
- `quote_all_identifiers` as a default broke the cutover's reading of the catalogs.
- The arguments of `pg_restore` showed the values. They are now in its environment.
- The database's defaults overrode a later `tenant set`. The values are now settings of the tenant, except for custom parameters and those
  that affect the restore's statements, which the import names.

A third tester (a model) broke the second version:

- The index check gave an unset parameter the empty text instead of NULL, and so both accepted and refused indexes wrongly.
- An option of the URL hid each parameter whose name is a part of its own, and was not used for a parameter of an extension.
- With `PGSERVICE`, the service's `options` overrode the environment of `pg_restore`, which then lacked the settings and recorded passwords.
- A value that a login trigger gave the role of `--from` became a default for all roles.
- The index check tried only ten values of a custom parameter. That limit now holds only if no function that an index can call names it.

## Cost

Imported tenants have the defaults of the source's server. Each generated column is scanned in both databases. A value that another version or
`--ignore-locale` computes differently is refused. The time was not measured.

## Test

`tests/integration/tenants/test_import_settings.py`, whose tests of settings failed with 0.2.0.
