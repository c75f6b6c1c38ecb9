# `pg_current_wal_lsn()` in a function preceded an acknowledged commit

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** The second call of a PL/pgSQL function in one transaction returned a position before a commit that had been acknowledged since the first.

**Cause.** The wait for the visible commits ran when the expression was initialized, which PL/pgSQL does once per transaction.

**Fix.** Each call waits.

**Failed attempts.** None.

**Cost.** A statement that calls the function for many rows under a write load waits for a flush each time. Not measured.

**Test.** `test_each_call_of_the_current_position_covers_the_visible_commits` in `tests/integration/sessions/test_unflushed_values.py`. It failed without the
fix.
