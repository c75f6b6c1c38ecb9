# `pg_current_wal_lsn()` preceded an earlier commit

**Found by** an independent tester (a model).

**Symptom.** The position that `pg_current_wal_lsn()` or `pg_current_wal_flush_lsn()` returned after a commit could lie before it, so a branch
at that position, or a replica that had replayed it, lacked the row.

**Cause.** A commit is visible, and can be acknowledged, before the compute knows that it is flushed. The hook that waits for that
existed only with `wal_level=logical`.

**Fix.** Every primary flushes the latest commit before a statement that calls these functions.

**Cost.** Such a statement waits for one flush while commits are in progress. Not measured.

**Test.** `test_current_position_includes_the_preceding_commit` in `tests/integration/tenants/test_restore.py`. Without the fix it races
with the flush, and 1 of 4 runs of its cases failed. The finder's script failed in 3 of 3 runs, and passes now.
