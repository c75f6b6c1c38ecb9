# An import fired a partitioned table's trigger for the copied rows

## Found by

`test_online_import_gives_the_rows_and_results_of_the_source`, in one run on a loaded machine.

## Symptom

An audit table had rows that the source lacks, and the import reported success.

## Cause

In a dump, a trigger of a partitioned table does not depend on the rows of its partitions. A job of `pg_restore` could therefore
create the trigger before another one had copied a partition.

## Fix

The import runs `pg_restore` twice: for the tables and all rows, and then for the triggers, indexes and constraints.

## Cost

Index builds begin only after all rows are loaded; not measured.

## Test

`test_trigger_of_a_partitioned_table_does_not_fire_for_the_copied_rows` in `tests/integration/tenants/test_import_results.py`
failed in 4 of 4 runs without the fix.

## What remains

Stock `pg_restore --jobs` has this order with any server.
