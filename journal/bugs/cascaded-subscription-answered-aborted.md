# A cascaded subscriber answered aborted for a committed token

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

At the end of two chained subscriptions, `get_outcome` returned `aborted` although the tagged transaction's row had arrived.

## Cause

pgoutput marks a transaction that inserts into `baton.tokens` after a published change. The database in the middle inserted its source's
row only once, possibly in an unpublished transaction. After an initial copy or the restore of a dump, that insertion also preceded the rows.

## Fix

With `wal_level=logical`, each transaction that has received rows of a source with tokens inserts and deletes a row of `baton.tokens` when
its commit begins. The protocol is unchanged, so subscribers of the previous release benefit too.

A second tester (a model) of clients and connectors showed that the first version missed `PREPARE TRANSACTION` in an apply worker: only a
token function registered the callback for it. Every process now has that callback.

## Cost

One dead row in `baton.tokens` per such transaction, until the next vacuum. Not measured.

## Test

`test_outcome_is_unknown_behind_a_database_that_has_received_tagged_rows` in `tests/integration/log/test_dumped_tokens.py`. Its four cases
failed without the fix.
