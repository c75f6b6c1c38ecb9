# A deletion succeeded and left a restored tenant

**Found by** an independent tester (a model).

**Symptom.** `tenant delete --purge` exited with 0 during a restore. The tenant kept serving, and only its replaced history was
purged.

**Cause.** The controller took a record with another timeline than the one it had read for an already deleted tenant.

**Fix.** One compare-and-swap selects and marks the tenant. A purge ends the retention of its former timelines in the same write.

**Cost.** None.

**Test.** `test_successful_purge_removes_a_concurrently_restored_tenant` in
`tests/integration/tenants/test_concurrent_commands.py`. It failed without the fix.
