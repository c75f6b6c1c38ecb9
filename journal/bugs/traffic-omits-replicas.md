# A tenant's traffic omitted its replicas

**Found by** an independent tester (a model), in the console.

**Symptom.** A tenant that served only reads from a replica showed 0 transactions per second.

**Cause.** Agents reported only the load of primaries.

**Fix.** They report the replicas' too, and `transactions_per_second` is the sum.

**Cost.** None.

**Test.** `test_traffic_includes_replicas` in `tests/integration/operations/test_tenant_health.py`. It failed without the fix.
