# A cancel request was dropped behind a pipeline's BEGIN

## Found by

An independent tester (a model) of sessions.

## Symptom

A pipeline of `BEGIN`, a long `INSERT` and `COMMIT` that was canceled during a swap ran to its end and committed.

## Cause

The proxy addressed the cancel to the oldest unanswered request. That was the `BEGIN`, which a compute spares, and its reply ended the cancel.

## Fix

The cancel passes to the next request, provided that the client had sent that request before the cancel. [The compute decides that](one-cancel-interrupted-two-statements.md).

## Cost

None.

## Test

`test_cancel_of_delayed_pipeline_hits_the_request_behind_begin` in `tests/integration/proxy/test_cancel_requests.py`, which failed without the fix.
