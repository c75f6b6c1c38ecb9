# A subscription skipped changes in tables with certain indexes

## Found by

An independent tester (a model).

## Symptom

In a table without a key, the tenant lacked every `UPDATE` and `DELETE` if an index had a generated column, and those of rows with
a null in a hash index. The cutover succeeded.

## Cause

PostgreSQL's apply worker searched such an index for null, found no row and skipped the change.

## Fix

It omits generated columns from the search, and scans the table if a hash index's key is null (patch 91).

## Failed attempts

The first fix [used no such index at all](subscription-scans-table-despite-index.md).

## Cost

A sequential scan for each changed row whose hash key is null. Not measured.

## Test

`test_online_import_applies_changes_with_any_index_and_parser_settings` in `tests/integration/tenants/test_import_results.py`
failed without the fixes.
