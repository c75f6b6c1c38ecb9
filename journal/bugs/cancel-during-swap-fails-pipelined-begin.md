# A delayed cancel request failed a pipelined `BEGIN`

## Found by

An independent tester (a model).

## Symptom

A client pipelined a transaction with one Sync per statement, and sent a cancel request during a swap. `BEGIN` got `57014`,
and the next statement was committed in autocommit mode.

## Cause

A cancel request stays pending while its request waits for a compute or a backend, and was applied before the request's first
message, whatever that was. PostgreSQL ignores a cancel request that precedes the message.

## Fix

Patch 85 tells the pooled backend each statement's tag. It applies a cancel request to no `BEGIN`, `START TRANSACTION`,
`SAVEPOINT`, `RELEASE` or `ROLLBACK`. The gateway does not answer a queued request itself if it may be a `BEGIN`.

## Cost

One call per message; not measured. A cancel request for a request with only such statements is ignored, as in PostgreSQL.

## Test

`test_cancel_of_delayed_pipeline_spares_its_begin` in `tests/integration/proxy/test_cancel_requests.py`, which failed without
the fix.
