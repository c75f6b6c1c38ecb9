# `status` took 3.7 s with a frozen control plane

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** The fault scenario `control_plane` once exceeded the limit of 3 s on a busy machine.

**Cause.** `status` waited 0.6 s for etcd, then 0.5 s for the catalog's peers, and then 1 s for the same frozen nodes, which left 0.9 s for
everything else.

**Fix.** If the catalog has not arrived after 100 ms, a second thread probes the known nodes. Those that time out are not asked again, so
the timeouts add up to 1.1 s.

**Cost.** One further connection to each node while etcd is slow.

**Test.** `test_status_awaits_the_catalog_and_frozen_nodes_at_the_same_time` in `tests/integration/operations/test_status_without_etcd.py`.
Seen to fail without the fix.
