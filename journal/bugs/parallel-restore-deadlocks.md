# An import of subpartitioned tables could fail with a deadlock

## Found by

`test_online_import_from_another_tenant`, in one run on a loaded machine.

## Symptom

`pg_restore` failed with `deadlock detected` in `ALTER INDEX ... ATTACH PARTITION`, and the import deleted its tenant.

## Cause

Attaching the last index of a subpartitioned table also takes an exclusive lock on its parent table. By the deadlock's report, a
parallel job had that table and waited for an index.

## Fix

The import restores the tables and rows first. If any table is subpartitioned, it then restores the indexes and constraints with
one job.

## Failed attempts

Three schemas with up to 60 indexes and foreign keys on a subpartitioned table did not reproduce the deadlock without the fix.

## Cost

Such a database builds its indexes one at a time. In any database, index builds now begin only after all rows are loaded. Neither
was measured.

## Test

The online imports of `tests/integration/tenants/test_import_results.py` have such a table. No test fails reliably without the
fix.
