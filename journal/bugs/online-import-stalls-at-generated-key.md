# An online import accepted a key with a generated column

## Found by

An independent tester (a model).

## Symptom

The first `UPDATE` or `DELETE` stopped the subscription, and every cutover timed out.

## Cause

A publication omits generated columns.

## Fix

The import refuses such a table before the copy.

## Cost

Such a table needs another replica identity index, or an offline import.

## Test

`test_online_import_names_what_it_could_not_follow` in `tests/integration/tenants/test_import_results.py` has the case. The
reproduction script showed it without the fix.
