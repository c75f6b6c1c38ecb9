# A catalog rewrite leaked the relations of interrupted transactions

## Found by

An independent tester (a model), testing the storage quota.

## Symptom

An index whose build a crash had interrupted stayed in the tenant's size for good, if `VACUUM FULL pg_proc` had run meanwhile.

## Cause

A relation map takes effect without a commit, so the ingester stopped tracking all uncommitted relations of its database.

## Fix

It stops tracking only those that the map names.

## Cost

None. Relations that have already leaked stay until their database is dropped.

## Test

`test_catalog_rewrite_keeps_no_relation_of_another_transaction` in `tests/integration/swaps/test_interrupted_ddl.py`, which failed without the fix, and
`TermStartDropsAnUncommittedRelationThatARelationMapOmits`.
