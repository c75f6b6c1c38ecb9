# An online import deleted another of two equal rows

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

In a table without a key, the source deleted `1.00` and the tenant deleted `1.0`. Intervals and `citext` values were confused too.

## Cause

With `REPLICA IDENTITY FULL`, PostgreSQL's apply worker takes the first row that is equal by the types' operators.

## Fix

It takes a row whose values have the same binary image, and a merely equal one only if there is none (patch 91). That holds for
every subscription. An earlier fix refused `citext` and nondeterministic collations, which could not cover numbers; that refusal
is removed.

## Cost

A second scan if a table has only merely equal rows. Not measured.

## Test

`test_online_import_changes_the_identical_row_among_equal_ones` in `tests/integration/tenants/test_import_results.py` covers five
types, with and without an index. Without the fix it stopped at the refusal of `citext`; the reproduction script showed the wrong row.
