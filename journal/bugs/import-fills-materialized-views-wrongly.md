# Materialized views had other rows than in the source

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

A view that groups by day had UTC's days instead of the source's. After a cutover, a materialized view that reads another one
could have the rows of the initial copy. `app` could not read one that calls a stable function, even without any row-level
security.

## Cause

The restore refreshed before the database's settings were copied. The cutover refreshed in the order of OIDs, which a dump can
change. The test for functions ignored whether there was anything to protect.

## Fix

Both refreshes use the source's time zone, date and interval styles and text search configuration. The cutover follows the
recorded dependencies. A function withholds the grant only if a table has row-level security, or if it is not public.

## Cost

None.

## Test

`test_materialized_views_have_the_rows_of_the_source` in `tests/integration/tenants/test_import_results.py` covers all three.
Without the fix it stopped at the missing grant; the reproduction scripts showed the other two.

## What remains

A refresh at the import does not see other settings of the database. PostgreSQL records no dependency through a function whose
body is a string.
