# A cutover stored a function's fallback value in a materialized view

## Found by

An independent tester (a model).

## Symptom

A materialized view called a function that read another one and had an exception handler. After the cutover it had the handler's
result.

## Cause

The cutover [empties all views](cutover-refreshes-view-before-its-input.md) and orders the refreshes by the resulting error, which
that function caught.

## Fix

Views that call a function whose body is a string are refreshed last, and then again until a pass changes none of their digests.
At first the passes also ended if two of them changed the same views. An independent tester (a model) showed
that this leaves fallback values in views with volatile columns. Such a view now causes one pass for each view that calls a function with a string body.

`pg_restore` can store such a fallback too, so an import runs the same passes after its copy (`src/importer/views.cc`).

## Cost

Each such view is refreshed at least twice, in an import and in the write pause, and scanned twice per further pass. Not measured.

## Test

`test_cutover_stores_no_fallback_of_a_function_that_catches_errors` in `tests/integration/tenants/test_import_results.py` failed
without the fix, both after the import and after the cutover.
