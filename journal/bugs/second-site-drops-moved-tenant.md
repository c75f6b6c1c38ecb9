# The second site could drop the only copy of a moved tenant

**Found by** an independent tester (a model), by reading.

**Symptom.** `backup create` at the second site before `backup restore` removed a deleted tenant from the index. A restoration exited 0
without a tenant if its trial copy was deleted. Its advice to purge a trial copy did not say that this destroys the second site's commits.

**Cause.** The takeover of an index checked only active tenants, and a restoration compared only timeline ids.

**Fix.** A takeover needs each deleted tenant's history up to its end. After a site recovery it ignores those whose retention has ended,
because they expire right after their restoration. A restoration fails for a tenant that the cluster has deleted since.

**Test.** `AnotherClusterMustRestoreADeletedTenantBeforeItTakesTheIndexOver` in `src/backup/backup_test.cc`, and
`test_deleted_tenant_moves_to_another_cluster_once_its_trial_copy_is_purged` in `tests/integration/operations/test_backup.py`.
