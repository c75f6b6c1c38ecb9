# `catalog restore` revived a purged tenant

**Found by** an independent tester (a model) of the log.

**Symptom.** After a restoration on an older copy of etcd, a purged tenant was listed as deleted, and `undelete` chose it.

**Cause.** The restoration removed that copy's tenant records, but not its deletions.

**Fix.** It also removes each deletion whose timeline has a tombstone in the backup.

**Cost.** One more read of etcd for a restoration.

**Test.** `test_restoration_on_an_older_copy_revives_no_purged_tenant` in `tests/integration/operations/test_outdated_etcd.py` failed without the fix.
