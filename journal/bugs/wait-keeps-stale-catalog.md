# A statement after baton.wait_for_lsn uses an old definition

## Found by

An independent tester (a model).

## Symptom

At `READ COMMITTED`, the statement after the wait, in the same transaction or pipeline, ran a replaced function or missed the rows of a new partition.

## Cause

PostgreSQL applies catalog invalidations at the start of a transaction and when it takes a new lock. Neither need happen after the wait.

## Fix

The function applies them before it returns.

## Cost

One check of the invalidation queue per call; not measured.

## Test

`test_statement_after_the_wait_uses_the_current_catalog` in `tests/integration/compute/test_replicas.py`, which fails on 57b6eab.
