# A proxy without a catalog said that a tenant did not exist

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** With an empty disk, beside an etcd that had lost its data, it refused clients with `3D000`.

**Cause.** A successful refresh counted as proof, although it had loaded no catalog.

**Fix.** The proxy waits as for any unavailable tenant, and its error names the missing catalog.

**Cost.** None.

**Test.** `test_proxy_without_a_catalog_does_not_deny_that_a_tenant_exists` in `tests/integration/operations/test_outdated_etcd.py`. Seen to
fail without the fix.
