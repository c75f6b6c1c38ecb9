# Cursor names, `pgrowlocks` and the temporary schema showed the pooled backend

**Found by** an independent tester (a model). The fix of the temporary schema is from d5b524a.

**Symptom.** A new connection's first unnamed cursor was not `<unnamed portal 1>`. `pgrowlocks` reported the operating system's
process id. The name of an empty temporary schema changed between transactions.

**Cause.** The counter of cursors, the process id and the schema's number belong to the backend.

**Fix.** The session stores the counter, and `pgrowlocks` reports the session's id. A session that has asked for its temporary
schema keeps it, and so its backend (patch 82). Only a quarter of `max_connections` can be kept in this way, because drivers and
`information_schema` ask for it without needing the name, and their sessions would otherwise exhaust the pool.

**Cost.** Such a session counts toward `max_connections` until it ends. A swap restarts the counter and replaces the schema.

**What remains.** Beyond that quarter, an empty schema's name can change. No data is affected, and the manual lists it among the differences
that its promise excepts. Keeping every such session on its backend was tried, and exhausted the pool. A name without a backend needs other
temporary schemas than PostgreSQL's: it derives the owner, the files' names and autovacuum's test for orphans from the number in the name. That was
not attempted.

**Test.** `tests/integration/sessions/test_session_identifiers.py`. Its first three tests failed without the fix, and the
last one without the limit.
`test_every_session_keeps_its_empty_temporary_schema` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.
