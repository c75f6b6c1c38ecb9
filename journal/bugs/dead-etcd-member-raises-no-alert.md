# A dead etcd member raised no alert

**Found by** an independent tester (a model), on health and the console.

**Symptom.** `status` showed the member `down`, but no alert was pending.

**Cause.** Prometheus scrapes only registered nodes, and none exported the state of the members.

**Fix.** Each controller probes the members every 5 s, for the alert `BatonEtcdMemberDown`.

**Cost.** One read per controller and member every 5 s.

**Test.** `test_prometheus_scrapes_every_node_and_alerts_on_real_failures` in `tests/integration/operations/test_alerts.py`.
