# An import did not name what no dump or subscription carries

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

Unlogged tables of a standby arrived empty, a table `WITH OIDS` lost that column, and a changed built-in text search configuration was
dropped. A source of version 18 failed after `--check`. An owner without `DELETE` on its table, or a `NOT VALID` constraint of a domain,
stopped the subscription.

## Cause

No check looked for them.

## Fix

Each is an obstacle, and the cutover also compares the built-in text search objects. Other objects in `pg_catalog` are only named, because
managed services put their own there. `run_as_owner` would run the owners' functions as the superuser.

## Cost

More refusals.

## Test

The first three tests in `tests/integration/tenants/test_import_obstacles.py` failed with 0.2.0. The test machines have no version before 12
or after 17, so those two obstacles were tried only with the tester's scripts.
