# A tenant at its storage quota was `ok`, and its size stood still without etcd

**Found by** an independent tester (a model), on health and the console.

**Symptom.** While inserts were refused, `status` and the console showed `ok`. Without etcd, the console showed an old size for over 5
minutes, and no warning at 80%.

**Cause.** Health did not know the size. Only the leader measured it, and there is none without etcd.

**Fix.** Controllers report the sizes of tenants with a quota, and a tenant is `degraded` from 95%. Without etcd every controller measures,
and the console measures the tenant that it shows.

**Cost.** One further request to each controller per `status`; time not measured.

**Test.** `test_full_storage_quota_is_reported_without_etcd` in `tests/integration/operations/test_tenant_health.py`.
Seen to fail without the fix.
