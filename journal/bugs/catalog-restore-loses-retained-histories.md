# The loss of etcd lost every retained history

**Found by** an independent tester (a model).

**Symptom.** After `catalog restore`, `undelete` and `restore --undo` found nothing, and the objects stayed in the bucket.

**Cause.** Deletion records were in no backup or cache.

**Fix.** The backup has them, read from etcd at one revision. A retained log is deleted only once the backup has its end, and
`catalog restore` retains the logs of tenants that left the catalog after the backup.

**Cost.** Each backup reads the catalog from etcd instead of the cache, and a deletion or a restore waits for one backup; not
measured.

**Test.** `test_retained_histories_survive_the_loss_of_etcd` and
`test_sealed_log_of_a_tenant_that_is_active_in_the_backup_is_retained` in
`tests/integration/operations/test_disaster_recovery.py`. They failed without the fix.
