# After an import, `app` bypassed row-level security through a rule

## Found by

An independent tester (a model), who reviewed the fixes to imports and cutovers.

## Symptom

`app` deleted hidden rows by inserting into a superuser's table that has a rule.

## Cause

A rule acts as its table's owner, but only views were searched for references to protected tables. Functions behind operators were
missed too.

## Fix

Every relation with a rule is searched, and gets no grant if a rule reaches a protected table.

## Cost

`app` needs an explicit grant on such a table.

## Test

`test_default_role_bypasses_no_row_security` in `tests/integration/tenants/test_import_results.py` failed on the table with a rule
without the fix.
