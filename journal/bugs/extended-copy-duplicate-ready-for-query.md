# After an interrupted `COPY`, each query got the previous query's result

## Found by

An independent tester (a model).

## Symptom

A crash followed the CopyInResponse of an extended-protocol `COPY` and preceded its first data. The client got two
ReadyForQuery messages.

## Cause

A backend in `COPY` ignores the Sync that follows Execute. The proxy learned that only from the client's first `COPY`
message, so it took the request for complete.

## Fix

A failed request that has shown more CopyInResponse messages than it has ends of data is discarded through the next Sync. If
the number of ReadyForQuery messages is uncertain, the session ends with `57P01`.

## Cost

None.

## Test

`test_extended_copy_gets_one_ready_for_query` in `tests/integration/proxy/test_interrupted_pipelines.py`, which failed
without the fix.
