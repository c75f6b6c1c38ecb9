# The storage quota's exemptions had no limit

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

With a quota of 64 MB, `app` stored over 200 MB: through an index expression that inserts rows during `REINDEX` or autovacuum's `ANALYZE`, or through
`VACUUM FULL` with a low `fillfactor`. Outcome tokens had no limit either.

## Cause

Every extension was exempt while the innermost utility statement was one that frees space, and in every autovacuum worker.

## Fix

A nested statement has its own purpose (`write_purpose.cc`). Each exempt purpose has a reserve of a quarter of the quota. A rebuild may write a copy
of the tenant's size, and its commit is refused if the growth that remains exceeds the reserve.

The reserves count pages and are no absolute sizes, because a tenant whose quota was lowered far below its size must still free space.
Each change of the counts is in the WAL, as a file of the start-up archive.

## Failed attempts

A quarter of a small quota was too little for a `VACUUM` that merges the pending lists of three GIN indexes. Index pages may reach twice the quota.

The counts were at first only in shared memory, and a tester (a model) renewed them with each swap.
`test_triggers_of_a_deletion_have_their_own_reserve` now swaps.

## Cost

New refusals, at the limits in `docs/usage.md`. Two more executor hooks per statement; not measured.

## Test

`test_index_expression_does_not_inherit_an_exemption`, `test_rebuild_may_copy_a_table_but_not_multiply_it` and
`test_tags_and_outcomes_have_separate_reserves` in `tests/integration/tenants/test_storage_quota.py`. They failed without the fix.
