# An online import accepted partitioning by the hash of an array of enums

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

The subscription stalled, and the cutover timed out.

## Cause

The hash of an enum depends on its OID. The import looked only at the key's own type.

## Fix

It also inspects the elements of arrays, ranges and composite types, and refuses such a table before the copy. For a key that is
an expression of such a type, it inspects every type in the expression.

## Cost

An expression of such a type is also refused if it only reads an enum, without returning one.

## Test

`test_online_import_names_what_it_could_not_follow` in `tests/integration/tenants/test_import_results.py` failed without the fix.
