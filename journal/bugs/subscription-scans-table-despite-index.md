# A subscription scanned a table despite its index

## Found by

An independent tester (a model).

## Symptom

After 3,000 updates of a table with 300,000 rows, no key and a hash index, a cutover timed out after 20 s.

## Cause

The [fix for skipped changes](subscription-skips-changes-with-some-indexes.md) rejected every hash index, and every B-tree with a
generated column.

## Fix

The apply worker uses both again. It scans the table only for a row whose hash key is null, and does not search by generated
columns (patch 91).

## Cost

None.

## Test

`test_subscription_searches_hash_indexes_and_those_with_generated_columns` in `tests/integration/tenants/test_import_results.py`
failed without the fix.
