# A pipeline ended without an error although a crash had rolled it back

## Found by

An independent tester (a model).

## Symptom

A psycopg pipeline had fetched a result and was idle when the compute crashed. In autocommit mode the block ended without an
exception and its row was gone. In a transaction, `commit()` hung. An idle asyncpg session with a described statement failed
at its third swap.

## Cause

The proxy sent `40001` at once, although the client awaited no reply. libpq passes such an error to the notice handler. The
proxy then discarded the input through Sync and sent a bare ReadyForQuery.

## Fix

The proxy counts a request's extended-protocol messages and their completions. Inside a transaction block, the unanswered
messages go to the successor's failed transaction, so `COMMIT` fails and `ROLLBACK` succeeds. Otherwise the error waits for
the client's next message. A request without an unanswered message does not count towards the limit of repetitions.

## Cost

A few comparisons per message; not measured.

## Test

`test_idle_pipeline_gets_no_unsolicited_error` in `tests/integration/proxy/test_interrupted_pipelines.py`, which failed
without the fix, and the `IdlePipeline*` tests in `src/proxy/session/recovery_test.cc`.
