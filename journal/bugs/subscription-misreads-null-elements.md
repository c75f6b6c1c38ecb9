# A subscription turned null elements into text

## Found by

An independent tester (a model).

## Symptom

With `array_nulls=off` in the source database, `ARRAY['a', NULL]` arrived as `{a,"NULL"}`.

## Cause

The apply worker parsed values with the settings that the import had copied.

## Fix

Subscription workers always use `array_nulls=on` and `xmloption=content` (patch 91).

## Cost

Triggers that fire in those workers see these values too.

## Test

`test_online_import_applies_changes_with_any_index_and_parser_settings` in `tests/integration/tenants/test_import_results.py`
failed without the fixes.
