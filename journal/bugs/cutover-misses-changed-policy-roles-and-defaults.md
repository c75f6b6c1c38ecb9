# A cutover missed a policy's roles, dropped defaults and view options

## Found by

An independent tester (a model).

## Symptom

A cutover succeeded after `ALTER POLICY ... TO`, `DROP DEFAULT`, `ALTER DOMAIN ... SET DEFAULT` or `ALTER VIEW ... SET` in the source.
The tenant's policy still admitted every role.

## Cause

It [compared](cutover-misses-changed-definitions.md) only the expressions that the source still had, and no domain's default.

## Fix

It also compares a policy's roles, command and kind, a view's options, a domain's default, and which columns and domains have none.

## Cost

The comparison in the write pause has one more row per column. Not measured.

## Test

`test_cutover_compares_definitions_across_versions` in `tests/integration/tenants/test_import_results.py` has these changes. The
reproduction script failed without the fix.
