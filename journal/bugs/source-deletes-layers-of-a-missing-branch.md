# A source deleted the layers of a branch that an older bucket lacked

**Found by** an independent tester (a model), in the page store.

**Symptom.** The bucket returned to a copy from before a branch. The source kept writing and deleted the inputs of its merges. The branch could then not be repaired, although no disk was lost.

**Cause.** Only purges compared the family with the catalog. Every other deletion trusted the copy's member objects, and took a member without a manifest for a deleted one.

**Fix.** `remove_unreferenced_objects` passes the members with an `ACTIVE` manifest to a check against the catalog, which now covers the family's first timeline too.
The tenant record stores the family, so one lost branch stops only its own family. For a branch that an earlier release created it stops all, unless the page server has seen its manifest.

**Cost.** Each batch of deletions refreshes the catalog, and a page server reads the deletion records up to every 10 s and after each change of a tenant; not measured. Layers are not deleted while etcd is down.

**Test.** `test_source_deletes_no_layer_until_its_branch_is_repaired` fails on 0.2.0.
