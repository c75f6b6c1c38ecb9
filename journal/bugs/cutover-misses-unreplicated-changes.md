# A cutover missed changes that logical replication omits

## Found by

An independent tester (a model), from the manual's own list of limits.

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

## Writers that the block does not stop

A superuser that asks for `READ WRITE`, or an extension's background worker, can still write to the source. The cutover now waits for
the source's commits a second time, after it has copied the sequences, and fails if the tenant has applied another change. That adds
one such wait to the write pause. `test_cutover_fails_while_a_superuser_writes_to_the_source` failed without it.

## What remains

Such a writer is not noticed if it writes only after the cutover. The promise is to close the source to ordinary roles. No setting
binds a superuser except `ALLOW_CONNECTIONS false`, which it can undo from another database, and which would also prevent reading
the source to check the copy.

Beyond [the compared definitions](cutover-misses-changed-definitions.md), schema changes remain undetected, such as privileges, or a
table that is dropped and created again. The manual requires an unchanged schema until the cutover.
