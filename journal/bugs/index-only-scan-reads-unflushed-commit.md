# An index-only scan showed a commit that was then lost

## Found by

An independent tester (a model).

## Symptom

Two runs of `VACUUM (FREEZE)` passed over a row whose commit was not yet flushed. An index-only scan returned the row, and a
crash then lost the commit. Snapshots and `pg_locks` also showed the end of such a transaction at once.

## Cause

A reply depended only on the commits that its request was known to have observed. Freezing published its dependency for the
heap page, which an index-only scan never locks. The list of ways to observe a commit had been incomplete four times before.

## Fix

Every reply depends on the latest commit of the compute, so no list is needed. Only requests with effects outside the
database still track observations: they first wait for all visible commits, and every cleanup now also publishes its
dependency for all pages.

## Failed attempts

Depending on every commit record, including those that are flushed before they become visible, stalled readers behind commits
that they could not see. `test_compute_acknowledges_nothing_without_a_quorum` showed that. Only commits that skip the flush count.

## Cost

A read waits for the flush of unrelated commits, and a stalled flush stalls all reads. [All fixes together](../cost-of-fixes.md) doubled read p50 beside writes;
`journal/early-lock-release.md` measured this rule at a read p50 of 5.5 instead of 3.6 ms in one series, and 3.7 instead of
3.1 ms in another. Locks are still released before the flush.

## Test

`test_no_reader_sees_a_frozen_row_whose_insertion_is_lost` in `tests/integration/log/test_early_release.py`, which failed
without the fix. That file's other tests asserted that an unrelated read passes a stalled flush; they now detect a visible
commit through a process title.
