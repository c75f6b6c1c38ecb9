# etcd never served with `https_proxy` set

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** The member ran, but was `down`.

**Cause.** etcd inherited the variable, and its JSON gateway connected to `0.0.0.0` through the proxy.

**Fix.** `serve etcd` removes the proxy variables from etcd's environment.

**Cost.** None.

**Test.** `test_member_ignores_proxy_variables` in `tests/integration/operations/test_etcd_members.py`.
Seen to fail without the fix.
