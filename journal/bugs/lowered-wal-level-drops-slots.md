# A failed start or an outdated agent dropped every slot

## Found by

An independent tester (a model).

## Symptom

A tenant's slots were gone, with their unconsumed changes, after one start of its primary had failed, or after a swap to an agent
that was cut off from etcd while `wal_level` was raised.

## Cause

A term that starts with `wal_level=replica` drops all slots. The fallback to the previous or default settings, and an outdated
copy of the catalog, both gave that level.

## Fix

A fallback keeps the tenant's `wal_level=logical`, and its `max_slot_wal_keep_size`, a lower value of which would invalidate
slots. Before an agent starts a primary with `replica` on an archive that has slots, it reads the catalog from etcd. Unless that
confirms the level within 2 s, the primary runs with `logical` until etcd answers. The tenant thus stays available, and no message
or record changes.

## Cost

Lowering the level costs one read from etcd. A start on such an outdated agent takes up to 2 s and one postmaster start longer.

## Test

Both tests of `tests/integration/swaps/test_slots_with_other_settings.py` failed without the fix.
