# An import's own statements fired the imported event triggers

## Found by

An independent tester (a model).

## Symptom

With an event trigger that logs DDL, the cutover failed with a duplicate key and left a subscription without a slot.

## Cause

The import's grants and its subscription fired the restored trigger, which used sequence values that the source had not used.

## Fix

The sessions on the tenant start with `event_triggers=off`. On the source, the publication is created and dropped with
`session_replication_role=replica`.

## Cost

None.

## Test

`test_online_import_gives_the_rows_and_results_of_the_source` in `tests/integration/tenants/test_import_results.py` failed without
the fix.
