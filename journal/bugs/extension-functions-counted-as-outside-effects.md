# A crash during a PostGIS read gave an unknown outcome

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

A crash during a `SELECT` with `ST_ClusterKMeans` gave `08007` and a disconnect instead of the result.

## Cause

`kLocalLibraries` lacked the bundled extensions, so each of their volatile functions counted as an effect outside the database.

## Fix

It now has PostGIS, its topology, pg_cron, pgaudit, file_fdw, pg_walinspect and xml2. The other bundled libraries with volatile functions are
dblink, postgres_fdw and pg_surgery, whose effects a rollback does not undo.

## Cost

pgaudit logs a repeated statement twice.

## Test

`test_request_with_volatile_functions_of_the_extensions_is_repeated_after_a_crash` in
`tests/integration/compute/test_bundled_extensions.py`, which failed without the fix.
