# `COMMIT` of a lost transaction reported no error

## Found by

An independent tester (a model).

## Symptom

After a crash, the only `40001` answered a statement whose errors drivers ignore: `ROLLBACK TO` in psycopg and JDBC, or a cursor's
`CLOSE` in Django. `commit()` then returned normally, and the rows were missing.

## Cause

`COMMIT` of a lost transaction failed only if the client had seen no error in it. Otherwise it completed with the tag `ROLLBACK`.

## Fix

It always fails with `40001`, unless the transaction had failed by itself and no `ROLLBACK TO` followed. The proxy remembers that
through further swaps. `ROLLBACK TO` fails with `40001` too.

## Cost

If the client has seen an error and the same request continues behind the `COMMIT`, the session ends with `57P01`: skipping a
`BEGIN` there would leave later requests in autocommit mode.

## Test

`test_commit_fails_after_an_error_that_drivers_ignore` in `tests/integration/proxy/test_interrupted_sessions.py`, which failed
without the fix.
