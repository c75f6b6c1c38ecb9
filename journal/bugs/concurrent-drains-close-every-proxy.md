# Concurrent drains closed every proxy

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** Three `node drain` commands at once all succeeded, and no client could connect.

**Cause.** The check of the remaining nodes read the cached catalog, and the write depended only on the drained node's record. The same held
for the other roles.

**Fix.** The start of a drain also writes the key `last_drain`, on the condition that it has not changed since before the check.

**Cost.** Three further reads of etcd per drain.

**Test.** `test_concurrent_drains_leave_one_proxy` in `tests/integration/proxy/test_proxy_drains.py`.
Seen to fail without the fix.
