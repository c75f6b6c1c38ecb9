# A controller with an empty disk replaced a catalog that had no backup yet

**Found by** CI, as an intermittent failure of `test_nodes_with_empty_disks_do_not_take_an_empty_etcd_for_the_catalog`.

**Symptom.** etcd and the controller lost their disks less than a second after the first tenant's creation. The controller gave the empty etcd
a new identity, so `tenant delete --if-exists` exited with 0 while the tenant still ran.

**Cause.** Only `catalog.backup` tells such a controller that a catalog existed. The leader wrote it once a second, so a tenant could
exist before it.

**Fix.** A creation backs up a catalog that never had a tenant, and fails if it cannot.

**Cost.** One further read and write of object storage in a cluster's first creation.

**Test.** `test_catalog_is_backed_up_before_its_first_tenant` in `tests/integration/operations/test_outdated_etcd.py`. It failed without the fix.
