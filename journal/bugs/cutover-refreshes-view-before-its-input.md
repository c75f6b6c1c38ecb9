# A cutover refreshed a materialized view before the input of its function

## Found by

An independent tester (a model).

## Symptom

A materialized view whose function reads another materialized view kept the value of the initial copy.

## Cause

The order of the refreshes followed only dependencies on relations.

## Fix

It also follows functions and operators. A body that is a string has no recorded dependencies, so the cutover first empties all
views, and repeats a refresh later if it reads one that is still empty.

## Cost

Such a view can be refreshed more than once. Not measured.

## Test

`test_cutover_refreshes_a_view_after_those_that_its_functions_read` in `tests/integration/tenants/test_import_results.py` failed
without the fix.
