# An import logged in to the source with the tenant's password

## Found by

An independent tester (a model) of imports.

## Symptom

With the source's password in `PGPASSWORD` or a password file, an import failed after its copy with "password authentication failed".

## Cause

The command set `PGPASSWORD` for `pg_restore` in its own environment.

## Fix

Only the child process gets that variable.

## Cost

None.

## Test

`test_password_of_the_source_can_be_outside_of_its_url` in `tests/integration/tenants/test_import_passwords.py` failed with 0.2.0.
