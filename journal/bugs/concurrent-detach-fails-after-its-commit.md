# `DETACH PARTITION CONCURRENTLY` failed after its first commit

## Found by

An independent tester (a model), area `review-storage`. It was a lead from the code, and was reproduced later.

## Symptom

The statement got `53100` or `58030`, although the partition had already left its table. `DROP INDEX CONCURRENTLY` got `53100`
with the index already unusable.

## Cause

Both errors were allowed in every transaction of the statement.

## Fix

After their first commit these two statements may exceed the quota, and wait for a page server. `CREATE INDEX CONCURRENTLY` and
`REINDEX CONCURRENTLY` write a whole index after their first commit, so they must still fail at the quota. As after any error in
PostgreSQL, they change no row and leave an invalid index. Removing it needs further writes and page reads, which are what has
just failed. The limits of P5 now name that case.

## Cost

A few kilobytes of WAL beyond the quota, or a wait that only a cancel request ends.

## Test

`test_concurrent_removals_finish_after_their_first_commit` in `tests/integration/log/test_quota_errors.py` and
`test_concurrent_detach_waits_for_a_pageserver_after_its_first_commit` in `tests/integration/storage/test_read_errors.py`. Both
failed without the fix.
