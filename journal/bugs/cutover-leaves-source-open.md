# A cutover reported all data while the source still committed

## Found by

Two independent testers (models).

## Symptom

`tenant cutover` printed "has all data" when `--from` named another database of the source's server, or a role that is no
superuser. The real source went on accepting writes, which the tenant never got.

## Cause

The slot was looked up by name in the server-wide `pg_replication_slots`. Without a superuser, `CONNECTION LIMIT 0` was skipped
silently.

## Fix

The slot must belong to the connected database, that database must have the publication, and the role must be a superuser. The
last step no longer depends on the source: the subscription is dropped in one transaction, which is retried, before the command
reports success. A repeated cutover therefore cannot set back the sequences of a tenant that is in use.

## Cost

A cutover with a role that is no superuser is now refused. The manual already required one.

## Test

Both cases of `test_cutover_needs_the_right_database_and_a_superuser` in `tests/integration/tenants/test_import_failures.py`
failed without the fix.
