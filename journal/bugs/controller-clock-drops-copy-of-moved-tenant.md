# A controller's wrong clock dropped the copy of a moved tenant

**Found by** an independent tester (a model), in a review of the fix of [the early purge](controller-clock-purges-deleted-tenant.md).

**Symptom.** With the controller's clock two days ahead, `backup create` deleted the only copy of a tenant that had left the first site and was not yet restored at the second.

**Cause.** A run decided by its controller's clock alone that a copy's hold or retention had ended.

**Fix.** They end only when the controller, most nodes and the object store say so. A run measures the time since a deletion in the cluster's time, which dated it.

**Cost.** A clock that is behind keeps a copy for that much longer.

**Test.** `test_copy_of_a_moved_tenant_outlasts_a_run_whose_clock_is_ahead` in `tests/integration/operations/test_backup_clock_offset.py`. It failed without the fix.
