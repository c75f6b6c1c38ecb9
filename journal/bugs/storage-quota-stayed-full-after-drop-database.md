# The storage quota stayed full after DROP DATABASE

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

With 30 of 100 MB in use, inserts failed with `53100` until an unrelated relation was dropped.

## Cause

The compute measured again only after its storage manager had dropped or truncated a relation, which `DROP DATABASE` bypasses.

## Fix

`DROP DATABASE` and `CREATE DATABASE` invalidate the measurement, and no refusal rests on one that is older than a second.

## Cost

A tenant at its quota asks a page server for its size once a second while writes are refused.

## Test

`test_dropped_database_frees_its_space_at_once` in `tests/integration/tenants/test_storage_quota.py`. It failed without the fix.
