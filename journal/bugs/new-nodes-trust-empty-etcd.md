# Nodes with empty disks took an empty etcd for the catalog

**Found by** an independent tester (a model).

**Symptom.** A new proxy told clients that their tenant does not exist. Through a new controller, `node drain` and `tenant delete
--if-exists` exited with 0 and did nothing. A proxy that then adopted its peers' copy while it watched the empty etcd ignored later changes.

**Cause.** Any successful read of etcd counted as a loaded catalog.

**Fix.** Only a copy with an identity counts. Until a node has one it asks its `catalog_peers`, and a controller refuses commands.

**Cost.** Such a refusal takes up to 10 s, in which a new cluster creates its identity.

**Test.** `test_nodes_with_empty_disks_do_not_take_an_empty_etcd_for_the_catalog` in
`tests/integration/operations/test_outdated_etcd.py`. It failed without the fix.
