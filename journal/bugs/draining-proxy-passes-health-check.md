# A draining proxy passed its health check

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** A load balancer kept sending clients to a proxy that refused them.

**Cause.** `/health` asked only whether the proxy was cut off.

**Fix.** It also fails while the proxy drains or stops. The node stays `up` for controllers and `status`.

**Cost.** None.

**Test.** `test_draining_proxy_fails_its_health_check` in `tests/integration/proxy/test_proxy_drains.py`.
Seen to fail without the fix.
