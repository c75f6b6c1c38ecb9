# An isolated controller reported an outage that never happened

**Found by** an independent tester (a model), on health and the console.

**Symptom.** While its zone was cut off for 50 s, a client in another zone kept writing. `BatonTenantsUnavailable` fired, and an `outage`
event of 50 s was recorded.

**Cause.** The controller trusted a view of one zone, and the rule took the maximum of all controllers.

**Fix.** A controller that reaches neither etcd nor a majority of the nodes is isolated. It records an `isolation` event instead, and its
console says so. The rule uses its count only if Prometheus reaches no other controller.

**Cost.** The real loss of two of three zones is recorded as `isolation` too.

**Test.** `test_isolated_controller_records_no_outage` in `tests/integration/operations/test_tenant_health.py`, and
`test_isolated_controller_reports_unavailable_tenants_only_if_no_other_answers` in `tests/integration/operations/test_alerts.py`.
The first failed without the fix, which has the metric that it awaits.
