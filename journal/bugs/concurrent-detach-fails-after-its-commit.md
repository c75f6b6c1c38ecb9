# `DETACH PARTITION CONCURRENTLY` failed after its first commit

## Found by

An independent tester (a model). It was a lead from the code, and was reproduced later.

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

That is PostgreSQL's own behavior. Both statements ran on a table of 60,000 rows, in plain PostgreSQL 17 with a full tablespace, and in
Baton with a quota that filled after their first commit. The results were equal:

| Statement | SQLSTATE | Rows | Indexes afterwards |
| --- | --- | --- | --- |
| `CREATE INDEX CONCURRENTLY` | `53100` | Unchanged | The new one is neither valid nor ready |
| `REINDEX INDEX CONCURRENTLY` | `53100` | Unchanged | The old one is valid; the one with the suffix `_ccnew` is neither valid nor ready |

`58030` takes the same path as a read error in PostgreSQL, which was not compared. Both errors arise only where a cancel request could,
and only the current transaction is rolled back. That also holds for the other statements with several transactions. `VACUUM`, `ANALYZE`,
`CLUSTER` and `REINDEX` of several tables change no row, and a procedure commits where its author says so. Waiting instead of failing
would hold the table's lock for a whole outage.

## Cost

A few kilobytes of WAL beyond the quota, or a wait that only a cancel request ends.

## Test

`test_concurrent_removals_finish_after_their_first_commit` in `tests/integration/log/test_quota_errors.py` and
`test_concurrent_detach_waits_for_a_pageserver_after_its_first_commit` in `tests/integration/storage/test_read_errors.py`. Both
failed without the fix.
