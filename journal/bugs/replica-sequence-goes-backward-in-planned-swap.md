# A replica's sequence value went backward in a planned swap

## Found by

An independent tester (a model).

## Symptom

One replica session read a `last_value` of 33, and then 1.

## Cause

Replicas show the value that `nextval` logs ahead. A clean stop replaced it with the exact value, so that the next primary skips
none.

## Fix

The clean stop attaches the exact value to the stored page with a generic WAL record, and leaves `last_value` alone. Only a
primary applies it, when it reads the page.

## Cost

A page server needs its redo process for such a page, and a warm spare drops it. A primary of an earlier release ignores the
attached value and skips up to 32 values. A replica shows a `log_cnt` of -1 until the next `nextval`. `ALTER SEQUENCE` and
`setval` still lower a replica's value, as in PostgreSQL.

## Test

`test_replica_value_does_not_decrease_in_planned_swaps` in `tests/integration/swaps/test_replica_sequences.py`, which failed
without the fix.
