# An online import deleted another of two equal rows

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

In a `citext` table without a key, the source deleted `ann` and the tenant deleted `Ann`.

## Cause

With `REPLICA IDENTITY FULL`, PostgreSQL's apply worker takes the first row that is equal by the types' operators.

## Fix

The import refuses such a table if it has `citext` or a nondeterministic collation.

## Cost

Such a table needs a key, or an offline import.

## Test

`test_online_import_names_what_it_could_not_follow` in `tests/integration/tenants/test_import_results.py` failed without the fix.

## What remains

Rows that differ only in the form of an equal number or interval, such as `1.0` and `1.00`, can still be confused. Refusing those
types would exclude most tables. A patch that makes the apply worker prefer an identical row would fix it, and has not been tried.
