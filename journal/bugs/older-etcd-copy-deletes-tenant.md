# An older copy of etcd made a controller delete a live tenant

**Found by** an independent tester (a model).

**Symptom.** etcd was restored from a copy that was taken during a tenant's creation. A controller with an empty disk, or from the
same snapshot, deleted that tenant's logs and objects for good.

**Cause.** The controller took the record in state `CREATING` for an interrupted creation. A node without a cached identity
accepted the records of an etcd whose identity other nodes had removed, and a stored deletion was carried out even after that.

**Fix.** No node loads tenant records without an identity. Before a controller abandons another request's creation or pending
successor, a quorum of keepers must confirm that the log has had no term. Each deletion of data first confirms the catalog, and
`catalog restore` removes the deletions of the tenants that it restores.

**Cost.** An interrupted creation keeps its name while a majority of its keepers is down and not retired.

**Test.** `test_copy_of_etcd_from_a_creation_deletes_no_tenant` in `tests/integration/operations/test_outdated_etcd.py`. It failed
without the fix.
