# A move restored a purged tenant of the same name

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup restore --tenant` asked for `--accept-data-loss`, and then restored the earlier tenant.

**Cause.** `backup create --tenant` kept the entry of every other tenant id, and an active entry ranked above any deleted one.

**Fix.** The run drops purged tenants of a selected name. A restoration selects the tenant that had the name last, which also covers
existing backups.

**Cost.** Not measured.

**Test.** `test_move_ignores_a_purged_tenant_of_the_same_name` in `tests/integration/operations/test_moved_tenants.py`. It fails on 0.2.0.
