# `ROLLBACK AND CHAIN` after a swap weakened the isolation level

## Found by

An independent tester (a model), area `sessions`.

## Symptom

A chain of `SERIALIZABLE READ ONLY` transactions continued as `READ COMMITTED READ WRITE` after a crash, `40001` and
`ROLLBACK AND CHAIN`.

## Cause

The successor stands in for a lost transaction with a plain `BEGIN`, whose characteristics the chain inherited.

## Fix

`ROLLBACK AND CHAIN` of a lost transaction ends the session with `57P01`. An ordinary error would leave a retry loop either
spinning or outside a transaction.

## Cost

Such a session must reconnect. Continuing it would need the transaction's characteristics in the session's portable state.

## Test

`test_lost_transaction_is_not_chained_with_default_isolation` in `tests/integration/proxy/test_request_outcomes.py`, which
failed without the fix.
