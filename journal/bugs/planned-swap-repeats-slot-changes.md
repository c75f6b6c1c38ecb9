# A planned swap made a slot repeat changes

## Found by

An independent tester (a model).

## Symptom

`pg_recvlogical` wrote the rows of the last seconds twice after `tenant swap`, but not after a restart of stock PostgreSQL.

## Cause

The clean stop terminated WAL senders without asking their clients for a confirmation.

## Fix

It first stops them as a shutdown of PostgreSQL does: each sends its remaining changes and waits for the confirmation.

## Cost

Clients of a tenant with a replication connection wait up to a second longer in a planned swap. The usual time was not measured.

## Test

`test_swap_repeats_no_change_to_a_client_that_confirms_on_request` in `tests/integration/swaps/test_swap_with_wal_senders.py`
failed without the fix.

## What remains

A client that lags or does not confirm within that second gets its unconfirmed changes again, because a swap must not depend on
it.
