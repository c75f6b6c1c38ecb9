# A restore left no primary while the page servers could not reach etcd

**Found by** an independent tester (a model).

**Symptom.** With every page server of the tenant cut off from etcd, `tenant restore` replaced the timeline, and no primary started on the new one until they reached etcd.

**Cause.** A page server attaches a timeline only with its catalog record, which names the keepers, and had no other source than etcd.

**Fix.** When a request names an unknown timeline, a page server without etcd adopts a later copy of the catalog from a controller or a keeper. The expiry of history still requires etcd.

**Rejected.** Refusing the restore: `test_undo_has_every_commit_acknowledged_by_nodes_without_etcd` requires a restore to take effect in this state.

**Cost.** Without etcd, a request for a timeline that does not exist fails up to 500 ms later if a sampled node does not answer. A follower learns of the timeline only from its first request.

**Test.** `tests/integration/storage/test_restore_without_etcd.py`, which failed without the fix.
