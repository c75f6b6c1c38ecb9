# Large settings made a tenant undeletable

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With 300 kB of accepted settings, `tenant delete` failed after 55 s with "interrupted over 8 times".

**Cause.** The commit's transaction had the settings six times and exceeded etcd's limit, which the executor took for a transient error.

**Fix.** A deletion stores them once. Settings may not grow beyond 64 KiB, nor a record beyond 400 KiB by restores. A transaction that etcd rejects
ends the operation.

**Cost.** None.

**Test.** `test_tenant_with_the_largest_settings_can_be_deleted` in `tests/integration/security/test_token_limits.py`, which failed without the fix,
and `DeletionStoresTheSettingsOnce` in `state_machine_test.cc`.
