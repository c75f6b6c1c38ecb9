# A current slot's consumer waits for object storage after a swap

## Found by

The history checker, with a stock subscriber in its scenario `object_storage`. The fix comes from the unreleased commit d5b524a.

## Symptom

After a swap during an object storage outage, reading a logical slot that was up to date took until the outage ended.

## Cause

Decoding resumes at the slot's restart position, which is up to a checkpoint old. The keepers had uploaded and trimmed that WAL.

## Fix

Page servers include their tenant's slots in the position that they ask the keepers to retain. That retention is capped by `reader_retention`, and
dropped under disk pressure.

## Cost

A tenant with a lagging slot keeps up to `reader_retention` of WAL on each keeper. A slot that lags further still needs object storage.

## Test

`test_recent_slot_continues_after_a_swap_while_object_storage_is_down` in `tests/integration/compute/test_logical_replication.py`, which times out on 57b6eab.
