# A query after baton.wait_for_lsn misses the commit

## Found by

An independent tester (a model).

## Symptom

With `default_transaction_isolation` at `REPEATABLE READ`, a client sent `baton.wait_for_lsn` and its query to a lagging replica in one
pipeline. The wait succeeded, and the query did not see the commit. A `DO` block had the same result.

## Cause

The function refused only an explicit transaction block. A pipeline and a function also run several statements in one transaction, and so on the
snapshot from before the wait.

## Fix

At these levels only one form is accepted: a first statement that selects nothing but the call. It ends its transaction, so the next statement of the
pipeline takes a new snapshot. Every other form raises `25001`, and so does the next query if a row limit has suspended that statement.

## Cost

At these levels, a function that wraps the call now raises `25001`, even if it reads nothing afterwards.

## Test

`test_no_statement_after_the_wait_uses_an_older_snapshot` in `tests/integration/compute/test_replicas.py`, which reads the old value on 57b6eab.
