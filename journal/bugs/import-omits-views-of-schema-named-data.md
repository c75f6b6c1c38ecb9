# An import omitted the materialized views of a schema named DATA

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

The import succeeded without an unpopulated materialized view of the schema `"DATA"`, and failed after its copy for a populated one. 0.2.0 passed.

## Cause

The import removes the `MATERIALIZED VIEW DATA` entries from the dump's table of contents. The line of a view's definition continues with its schema's name, so it matched too.

## Fix

The pattern also requires the catalog OID 0, which only data entries have.

## Cost

None.

## Test

`test_import_copies_the_materialized_views_of_a_schema_named_data` in `tests/integration/tenants/test_import_results.py`. It failed without the fix.
