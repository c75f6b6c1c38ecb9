# A copy of the bucket from before a split was unusable

**Found by** an independent tester (a model).

**Symptom.** After a return to that copy, page servers with empty disks could not start the tenant, and no branch worked at any position.

**Cause.** Attaching, the repair of a rollback and branching read only the manifests of the catalog's shard count.

**Fix.** All three first repeat the split from the nearest ancestor that has a manifest. The ancestors are then deleted, unless the catalog has yet to retire them.

**Cost.** A branch of a sharded tenant reads each manifest once more. An ancestor stays in the bucket until the tenant's deletion if the page server crashes between those two steps.

**Test.** `test_copy_from_before_two_splits_is_usable` and `test_deleted_tenant_returns_from_a_copy_that_lacks_a_split_shard` in `tests/integration/storage/test_object_storage_rollback.py`. Both failed without the fix, the first with empty disks.
