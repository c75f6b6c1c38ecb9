# `ROLLBACK AND CHAIN` after a swap weakened the isolation level

## Found by

An independent tester (a model).

## Symptom

A chain of `SERIALIZABLE READ ONLY` transactions continued as `READ COMMITTED READ WRITE` after a crash, `40001` and
`ROLLBACK AND CHAIN`.

## Cause

The successor stands in for a lost transaction with a plain `BEGIN`, whose characteristics the chain inherited.

## Fix

A compute reports the characteristics of a transaction block whenever they change. The proxy passes them to the next compute, which
gives them to the failed transaction. They are valid for one attachment only, so those of an earlier transaction cannot return after the
session has been on a compute of an older release. If they are unknown, `AND CHAIN` ends the session with `57P01`.

## Still open

Three cases end the session with `57P01`, which is true. In each, any other reply could make later statements run in a transaction other
than the intended one:

- `COMMIT AND CHAIN` after the client has had `40001`. Success could hide the loss from a driver that ignored that error, and PostgreSQL
  never fails this statement in a failed transaction.
- A request that cannot be repeated has an unanswered statement that may be `BEGIN`, or has shown a `COMMIT`. Only executing it would tell
  the transaction's status, and that would apply it twice.
- The session's own timeout ends the query that enters the failed transaction. [Ignoring that error](unchecked-begin-on-successor.md)
  acknowledged lost transactions.

## Cost

One comparison for each reply, and a link message of 20 bytes when the characteristics change. Not measured.

## Test

`tests/integration/proxy/test_chained_transactions.py`, which failed without the fix, and
`RecoveryTest.TransactionModeDoesNotOutlastComputeThatReportsNone`. The first open case [was fixed later](lost-commit-ends-chain.md).
