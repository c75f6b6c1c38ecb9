# A `regrole` value of a mapped role made every cutover fail

## Found by

An independent tester (a model) of imports.

## Symptom

With `--map-role`, the cutover reported other rows in each table that has such a value.

## Cause

The checksums hash the text of a value, which is the role's name in that database.

## Fix

For a table whose values can name an object, the tenant's roles have the source's names in the checksum's transaction, which is rolled back.
A value that a subscription has applied still names another role or none, and the cutover refuses it.

## Cost

Such tables are scanned one at a time.

## Test

`test_both_directions_accept_a_regrole_value_of_a_mapped_role` in `tests/integration/tenants/test_return_to_source.py` failed with 0.2.0.
