# A full storage quota refused statements that free or reuse space

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

At a full quota, a parallel `VACUUM` of GIN indexes and a `DELETE` with `ON DELETE SET NULL` failed with `53100`, and pg_cron's launcher exited at
each run. After `DELETE` and `VACUUM`, a table with a serial key accepted no rows.

## Cause

Only the process that ran a utility statement was exempt, at that statement's trigger depth. A B-tree needs new pages even if its table has room.

## Fix

Parallel workers, the triggers of a deletion, index pages and the launcher each draw on a reserve. Once its reserve is spent, the launcher starts
jobs without recording them.

## Failed attempts

The first version missed deferred triggers, as a tester (a model) found. Every trigger after a deletion in its transaction now uses that reserve
(`test_deferred_trigger_of_a_deletion_uses_the_reserve`).

## Cost

Ordinary use can exceed the quota by those reserves.

## Test

`test_parallel_vacuum_merges_pending_lists`, `test_triggers_of_a_deletion_have_their_own_reserve`, `test_vacuumed_pages_of_an_indexed_table_are_reused`
and `test_scheduled_jobs_outlast_the_reserve_of_their_history` in `tests/integration/tenants/test_storage_quota.py`. They failed without the fix.
