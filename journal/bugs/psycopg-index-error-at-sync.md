# psycopg 3.1 raises `IndexError` for an error at a pipeline's Sync (as with PostgreSQL)

**Found by** an independent tester (a model).

**Symptom.** After a crash had rolled back a pipeline that awaited its Sync, psycopg sometimes raised `IndexError` instead of `40001`. It never reported success.

**Cause.** psycopg expects one result for a Sync. If the transaction fails there, libpq returns two: the error and the Sync's own. When both arrive while psycopg is
still sending, it pops an empty queue.

**Why it is no bug of Baton.** PostgreSQL sends the same two messages if a deferred constraint fails at the Sync. Against Debian's PostgreSQL 15, psycopg 3.1.7 in
autocommit mode inserted a duplicate of a deferred unique key in a pipeline, fetched the row and left the block. It raised `IndexError` in 7 of 100 runs, and
`OperationalError` in the others. With a delay of 20 ms behind the Sync, it raised `IndexError` in all 100. The only other truthful reply is a disconnect, which would
be worse for every other driver.

**Test.** `test_idle_pipeline_gets_no_unsolicited_error` in `tests/integration/proxy/test_interrupted_pipelines.py` checks the two messages.
