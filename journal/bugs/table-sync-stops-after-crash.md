# A table stopped following after a swap during its synchronization

## Found by

An independent tester (a model). Before that, a test that moves a database in and back out had failed
in 1 of 9 runs.

## Symptom

A subscribed table stayed in state `f` and got no further row. Its worker logged `replication slot "pg_..._sync_..." does not
exist` at each retry. The tenant could be the subscriber or the publisher.

## Cause

PostgreSQL's `process_syncing_tables_for_sync` drops the table's slot on the publisher before it commits the state `s`. If the
subscriber ends in between, or the publisher ends between the drop and its reply, the state `f` remains and needs the slot.

## Fix

A subscribing tenant commits and flushes the state first (patch 96). The table's origin remains until the slot is dropped, so the
apply worker starts another worker to drop both before it sets `r`.

A stock subscriber cannot be changed, so a publishing tenant only marks the slot, durably, and replies. It drops the slot at the
connection's next message, which shows that the reply has arrived. A subscriber that streams from the slot again removes the mark.
If the connection broke and nobody returns, a checkpoint drops the slot after `baton.sync_slot_timeout`. That time starts only
when every other slot of the database has passed the request and no other table is being synchronized, so a subscriber that is
down or busy keeps its slot.

## Cost

One more commit for each table on a subscriber, and one more quorum flush on a publisher; not measured. After a broken connection
a slot can remain for 10 minutes or longer, with its WAL and catalog rows. The mark uses a field of the slot that is otherwise
unused, so the formats are unchanged. Earlier releases ignore it.

## Test

`tests/integration/compute/test_table_synchronization.py` holds the drop's reply in a relay. Without the fix, the five cases that
lose this reply timed out, as did the test with many tables and repeated swaps. The two cases that hold the request passed before,
and now cover the cleanup. `test_database_is_moved_in_and_back_out_under_load_while_the_primary_is_killed` is the test that had
failed.

## What remains

A stock subscriber that itself crashes between the drop and its commit still loses the table, as with any publisher.
