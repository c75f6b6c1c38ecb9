# A committed transaction reported 58030

**Found by** independent testers (models).

**Symptom.** During a page server outage, the commit of `DROP TABLE` or `TRUNCATE` reported `58030` and ended in a PANIC.
`COMMIT PREPARED` reported it and left its locks behind. A session with a temporary table got `FATAL 58030` for a committed write.

**Cause.** Two steps after the commit record needed a page server. `DropRelationsAllBuffers` asked whether each fork exists, and the
pooled backend read `pg_depend` to see whether the session's temporary schema is empty. Any wait could time out.

**Fix.**
- A primary drops buffers without asking (patch 25).
- The check of the temporary schema waits 200 ms at most and catches its errors. The session then stays pinned until a later check succeeds.
- As a guard, no wait times out while PostgreSQL holds interrupts for a commit or an abort, or after `DROP DATABASE` has invalidated
  its database (patch 26). If every page server refuses such a read, the code is `08007`.

**Failed attempt.** The first version did not catch the check's error in a session with `exit_on_error`, which a further tester (a model) found.
The check now clears that setting.

**Cost.** Each drop scans the buffer headers, as it already did for any relation that exists. A `DROP DATABASE` that lacks a page
after its point of no return waits out the outage.

**Test.** `tests/integration/storage/test_read_errors.py`: the tests of commits and of `DROP DATABASE` failed without the fix.
