# A subscription skipped changes in tables with certain indexes

## Found by

An independent tester (a model), in the area "backup, restore and upgrade".

## Symptom

In a table without a key, the tenant lacked every `UPDATE` and `DELETE` if an index had a generated column, and those of rows with
a null in a hash index. The cutover succeeded.

## Cause

PostgreSQL's apply worker searched such an index for null, found no row and skipped the change.

## Fix

It uses only a B-tree whose key columns the publisher sends, or else a sequential scan (patch 91).

## Cost

A table with only such indexes is scanned for each change. Not measured.

## Test

`test_online_import_applies_changes_with_any_index_and_parser_settings` in `tests/integration/tenants/test_import_results.py`
failed without the fixes.
