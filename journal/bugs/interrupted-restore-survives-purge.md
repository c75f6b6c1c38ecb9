# An interrupted restore leaked its timeline

**Found by** an independent tester (a model).

**Symptom.** After a controller was killed during `tenant restore`, objects of the tenant remained after `delete --purge`.

**Cause.** The new timeline and its log were created before any record named them.

**Fix.** The record names it as `pending_successor` first, and the repairer deletes one whose controller has failed.

**Cost.** One more write to etcd. A second restore or recovery of a tenant is refused while one runs.

**Test.** `test_restore_interrupted_by_a_controller_crash_leaks_no_timeline` in
`tests/integration/tenants/test_concurrent_commands.py`. It failed without the fix.
