# An import changed the locale provider

## Found by

An independent tester (a model).

## Symptom

With a libc `C.UTF-8` source, a regular expression and a generated column gave other results in the tenant.

## Cause

That locale was taken for the tenant's builtin one. For every other libc locale, `CREATE DATABASE` named no provider, and so
inherited the builtin one from `template0`.

## Fix

The database is created again, with an explicit provider, unless the source has the builtin `C.UTF-8`.

## Cost

A tenant from a libc source now depends on the C library of the agents' machines, as its source did on its own. `--ignore-locale`
avoids that.

## Test

In `tests/integration/tenants/test_import_results.py`, the libc cases of
`test_tenant_has_the_locale_of_the_source_and_exposes_no_object_of_its_own` failed without the fix.
