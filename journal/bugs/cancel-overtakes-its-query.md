# A cancel request that overtakes its query has no effect (as in PostgreSQL)

## Found by

An independent tester (a model).

## Symptom

On an overloaded machine, 5 of about 8,500 cancel requests that followed their query by 5 ms had no effect during swaps. None did at
20 or 50 ms. Each query got its true result.

## Cause

The two arrive on different connections, and the proxy ignores a cancel request for a session whose query it has not read.

## Why it stays

PostgreSQL does the same. With the serving process stopped, a client sent `SELECT pg_sleep(0.5)` and 50 ms later a cancel request, and
the process was then continued. Plain PostgreSQL 17 ignored the cancel request in 5 of 5 attempts, and Baton's proxy in 3 of 5.

Reading the client's input first would let a cancel request [fail a statement that was sent after it](idle-cancel-fails-later-statement.md),
which is worse.

## Test

None.
