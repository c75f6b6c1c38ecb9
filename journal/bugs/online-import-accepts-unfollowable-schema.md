# An online import gave other rows than its source, or stopped

## Found by

An independent tester (a model).

## Symptom

An `ENABLE ALWAYS` trigger wrote each of its rows twice. A table that is partitioned by the hash of an enum missed updates and
deletions. With `REPLICA IDENTITY FULL` and a `json` column, the first deletion stopped the whole subscription.

## Cause

Such a trigger also fires in the apply worker. An enum's hash depends on OIDs, so the restore put rows into other partitions than
the source names. Without a key, the apply worker compares every column.

## Fix

The import and the cutover refuse these schemas and name the objects. The test for equality descends into domains, arrays and
composite types.

## Cost

Such a source needs a change, or an offline import.

## Test

`test_online_import_names_what_it_could_not_follow` in `tests/integration/tenants/test_import_results.py` failed without the fix,
with sources of versions 15 and 17.
