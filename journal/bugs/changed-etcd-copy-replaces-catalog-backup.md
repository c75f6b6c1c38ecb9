# An older copy of etcd replaced the catalog's backup after a change

**Found by** an independent tester (a model) of the operator's tools, from the code.

**Symptom.** etcd was restored from an older copy during an outage of object storage, and no node had a later catalog. After one
`tenant set`, etcd was never rejected, and its catalog, which lacked a newer tenant, counted as later than the backup.

**Cause.** The [comparison](older-etcd-copy-replaces-catalog-backup.md) used only revision numbers, and etcd's had overtaken the backup's.

**Fix.** Before it replaces the backup, a controller reads etcd at the backup's revision. If the tenants differ there and at the
backup's `tenant_revision`, it raises the backup's `restore_count`. The backup then has a higher version than etcd and the nodes' copies,
so etcd is rejected, and `catalog restore` uses the backup. Options that were changed on the older copy are discarded.

**Limits.** Nothing is detected once etcd has compacted those revisions, which takes at least 10,000 writes or a full quota.

**Cost.** Each backup reads the catalog once more. Not measured.

**Test.** `tests/integration/operations/test_diverged_etcd.py`, which failed without the fix.
A [lineage](../etcd-lineage.md) has since replaced this fix and its limit.
