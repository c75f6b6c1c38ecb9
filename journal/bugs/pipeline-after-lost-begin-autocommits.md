# A part of a large pipelined transaction was committed

## Found by

An independent tester (a model).

## Symptom

A request with `BEGIN` and more than 1 MiB was interrupted. It got `40001` with the status `I`, and the pipeline's next
request ran in autocommit mode.

## Cause

The proxy ended such a session only if it had already read a further request, and it reads only about 2 MiB ahead.

## Fix

The proxy looks at the first keyword of each Query and Parse, and at the parameter count of each Bind. If a request that
cannot be repeated is outside a transaction and has an unanswered statement that is not known to differ from `BEGIN`, the
session ends with `57P01`. It also ends if the request has shown a `COMMIT` or `ROLLBACK`, after which the status was a
guess.

## Cost

These sessions are disconnected instead of getting `40001`. That includes a named statement without parameters in a request
that cannot be repeated. The check reads a few bytes per statement; not measured.

## Test

`test_no_part_of_a_large_pipelined_transaction_commits` in `tests/integration/proxy/test_interrupted_pipelines.py`, which
failed without the fix, and `src/common/transaction_start_test.cc`.
