# An online import waited forever for a lost slot

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

After `max_slot_wal_keep_size` had invalidated its slot, the import printed a constant lag without end.

## Cause

The lag ignored `wal_status`, and that wait has no deadline.

## Fix

Every wait for a slot fails once it is lost.

## Cost

None.

## Test

`test_import_fails_if_its_slot_is_lost` in `tests/integration/tenants/test_import_concurrent_changes.py` failed with 0.2.0.
