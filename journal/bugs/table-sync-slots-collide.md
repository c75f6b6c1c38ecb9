# Tenants used and dropped each other's synchronization slots

## Found by

Two independent testers (models).

## Symptom

Two tenants subscribed to one publisher. One reported the state `r` with rows missing, and the other stayed in `f`. `DROP
SUBSCRIPTION` in a branch stopped a table that its source was still copying.

## Cause

PostgreSQL names the slot after the OIDs of the subscription and the table, and the system identifier. All tenants have the
template's identifier, and the same DDL gives the same OIDs.

## Fix

The name has the timeline instead (patch 96), which a branch or a restore does not inherit. A synchronization that an earlier
release began is recognized by its missing LSN in `pg_subscription_rel`: the state `f` finishes with the old slot, and the state
`d` drops it and starts again.

## Cost

None at run time. An agent of an earlier release cannot finish a synchronization that a newer one began: the table waits, with an
error in the log, until the primary is on an upgraded agent.

## Test

In `tests/integration/compute/test_table_synchronization.py`, `test_tenants_with_equal_object_ids_copy_one_table_at_the_same_time`
and `test_branch_drops_no_slot_of_its_source` failed without the fix. `test_synchronization_of_an_earlier_release_continues`
covers the old names.
