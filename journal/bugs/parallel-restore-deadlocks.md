# An import of subpartitioned tables could fail with a deadlock

## Found by

The test of an online import with all kinds of partition, in one of its first runs.

## Symptom

`pg_restore` failed with `deadlock detected` in `ALTER INDEX ... ATTACH PARTITION`, and the import deleted its tenant.

## Cause

Attaching the last index of a subpartitioned table also locks its parent. Parallel jobs that attach at different levels take these
locks in different orders.

## Fix

The import restores the tables and rows first. If any table is subpartitioned, it then restores the indexes and constraints with
one job.

## Cost

Such a database builds its indexes one at a time. In any database, index builds now begin only after all rows are loaded. Neither
was measured.

## Test

`test_import_of_indexed_subpartitions_does_not_deadlock` in `tests/integration/tenants/test_import_results.py` failed with that
error without the fix.
