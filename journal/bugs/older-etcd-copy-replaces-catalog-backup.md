# An older copy of etcd replaced a newer backup of the catalog

**Found by** an independent tester (a model).

**Symptom.** After the loss of every machine, an etcd snapshot was accepted although the bucket had a newer catalog. `catalog restore` was
refused, and a later change of a tenant overwrote the only record of a newer one.

**Cause.** Only the nodes' caches were compared with etcd.

**Fix.** A controller reads the backup at its start, and rejects an etcd that is older, as a node does. It changes no record before that,
or before 3 s have passed. During a longer outage of object storage, a change can still hide that etcd is older: refusing every
change would also refuse the higher log quota that an outage may need.

**Cost.** One read of the backup at a controller's start. During an outage, its first commands wait up to 3 s.

**Test.** `test_copy_of_etcd_is_rejected_if_only_the_backup_knows_a_later_change` in `tests/integration/operations/test_outdated_etcd.py`.
It failed without the fix.
