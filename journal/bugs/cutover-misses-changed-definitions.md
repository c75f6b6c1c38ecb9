# A cutover missed changed definitions

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

A cutover succeeded although the source had replaced a function's `RETURN` or `BEGIN ATOMIC` body, or had gained a domain
constraint or a `NOT NULL`. The tenant ran the old body.

## Cause

Such a function has no source text, and deparsed texts were not compared because they differ between versions.

## Fix

The cutover compares the deparsed views, functions, check constraints, defaults and policies. Where two texts differ, the tenant
parses the source's in a subtransaction that it rolls back, and compares its own deparsed form of that. Domain constraints and
`NOT NULL` are compared by name.

## Cost

Two more queries in the write pause, and a parse of each text that differs. Not measured.

## Test

`test_cutover_compares_definitions_across_versions` in `tests/integration/tenants/test_import_results.py` failed without the fix,
with sources of versions 15 and 17.
