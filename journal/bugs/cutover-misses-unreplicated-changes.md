# A cutover missed changes that logical replication omits

## Found by

An independent tester (a model), in the area `admitted`, from the manual's own list of limits.

## Symptom

A cutover succeeded although the source had since dropped a partition, refreshed a materialized view, or gained an index, function
or policy. A subscription of the source could write to it after the cutover.

## Cause

Only columns and tables were compared. An apply worker ignores both settings that block writes.

## Fix

The cutover also compares partitions, views, indexes, constraints, triggers, policies, enum values and function bodies, by
descriptions that are equal in all versions of PostgreSQL. It refreshes the materialized views, and refuses a source with an
enabled subscription.

## Cost

The write pause includes the refresh of every populated materialized view.

## Test

`test_cutover_names_the_changes_of_the_source_that_the_tenant_would_miss` in `tests/integration/tenants/test_import_failures.py`
failed without the fix. `test_online_import_gives_the_rows_and_results_of_the_source` in
`tests/integration/tenants/test_import_results.py` compares materialized views.

## What remains

Other schema changes remain undetected, such as privileges, a function's SQL-standard body, or
a table that is dropped and created again. The manual requires an
unchanged schema until the cutover. A complete comparison needs the deparsed definitions, which differ between versions, and a
false difference would make a cutover impossible.

A superuser that asks for `READ WRITE`, or an extension's background worker, can still write to the source. The promise is to
close it to ordinary roles. No setting binds a superuser except `ALLOW_CONNECTIONS false`, which it can undo from another
database, and which would also prevent reading the source to check the copy.
