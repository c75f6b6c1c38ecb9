# A proxy without etcd reported a rotated password as wrong

**Found by** an independent tester (a model).

**Symptom.** After `tenant set --rotate-passwords` for a suspended tenant, a proxy that could not reach etcd answered the new password with `28P01`, so libpq tried no other proxy.

**Cause.** The password check before a resumption trusted the proxy's cached catalog.

**Fix.** While its catalog does not follow etcd, the proxy answers a mismatch in that check with `57P03`. It first adopts a later catalog from a controller or keeper, so that the next attempt succeeds on this proxy too.

**Failed attempts.** None. Skipping the check would let a wrong password resume a tenant.

**Cost.** Without etcd, a wrong password for a stopped tenant also gets `57P03`.

**Second fix.** The proxy detects a silent partition only after a few seconds, and answered `28P01` until then. It now does so only after a read of etcd and of the keepers that followed the attempt.

**Test.** `test_proxy_without_etcd_does_not_report_a_rotated_password_as_wrong` in `tests/integration/operations/test_nodes_without_etcd.py`. It failed without the fix.
