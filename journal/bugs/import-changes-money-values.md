# An import multiplied money values by 100

## Found by

An independent tester (a model).

## Symptom

With `lc_monetary=es_AR.UTF-8` in the source, 12.50 became 1250.00.

## Cause

The dump wrote the values in the source's format, and the tenant parsed them in its own.

## Fix

If the source has a `money` column, both sides must format two samples alike. Otherwise the import is refused before the copy, and
names the setting. A copy in a neutral format would not suffice, because the tenant would misread the application's values in the
same way.

## Cost

Such a source needs its locale on the agents' machines.

## Test

`test_import_refuses_money_in_another_format` in `tests/integration/tenants/test_import_results.py` failed without the fix.
