# A branch kept the slot name of a disabled subscription

## Found by

An independent tester (a model).

## Symptom

`DROP SUBSCRIPTION` in a branch with `wal_level=replica` dropped the source tenant's slot on its publisher.

## Cause

Provisioning detached a disabled subscription only if the new timeline had `wal_level=logical`.

## Fix

It detaches every subscription.

## Cost

None.

## Test

`test_branch_drops_no_slot_of_its_source[replica]` in `tests/integration/compute/test_table_synchronization.py` saw the slot name
without the fix.
