# A second `40001` at `COMMIT` skipped the next transaction's start

## Found by

An independent tester (a model).

## Symptom

In a transaction that a crash had rolled back, a pipeline's statement got `40001`, and so did the following `COMMIT, BEGIN`
or `COMMIT AND CHAIN`. The next statement ran in autocommit mode, although the client rolled it back.

## Cause

The successor failed every `COMMIT` of a lost transaction. PostgreSQL answers the `COMMIT` of a transaction that has already
failed with the tag `ROLLBACK`, and continues with the request.

## Fix

`COMMIT` fails only while the client has seen no error in that transaction. The backend counts the errors that it sends, and
the proxy uses a second set-up query for a transaction that had failed earlier. `AND CHAIN` after an error ends the session
with `57P01`, because the isolation level is lost.

## Cost

None.

## Test

`test_commit_of_a_failed_transaction_does_not_skip_the_next_begin` in
`tests/integration/proxy/test_interrupted_pipelines.py`, which failed without the fix.
