# An outdated agent invalidated slots by a previous limit

## Found by

A developer (a model), from the code, while fixing [the dropped slots](lowered-wal-level-drops-slots.md).

## Symptom

A slot became `lost` after a swap to an agent that was cut off from etcd while `max_slot_wal_keep_size` was raised.

## Cause

The agent's copy of the catalog had the previous limit.

## Fix

A primary applies that limit only after its agent has read the catalog from etcd, which it does after each start with
`wal_level=logical` (patch 99). The spec names the first confirmed version of the configuration, so the confirmation cannot
overtake the setting.

## Cost

One read from etcd after each such start, which delays nothing. Slots retain WAL without limit until etcd answers.

## Test

`test_agent_with_an_outdated_catalog_applies_no_wal_limit_until_etcd_answers` in
`tests/integration/swaps/test_slots_with_other_settings.py` lost the slot without the fix.
