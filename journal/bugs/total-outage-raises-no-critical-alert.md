# A total outage raised no critical alert

**Found by** an independent tester (a model).

**Symptom.** With every proxy down, only the warning `BatonNodeDown` fired.

**Fix.** Controllers export the number of unavailable tenants, by the rules of `baton status`. Further alerts cover absent proxies, unhealthy nodes, wraparound, slots and certificates.

**Test.** `tests/integration/operations/test_alerts.py`.
