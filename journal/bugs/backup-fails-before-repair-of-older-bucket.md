# A backup failed until a page server had noticed an older bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the bucket had returned to an older copy, `backup create` failed for a tenant that had not been flushed since, with
`manifest does not exist`. It succeeded later.

**Cause.** A backup reads the stored manifests and asks no shard. An idle shard notices the older copy only at its next upload or check.

**Fix.** If a shard's copy meets a missing or outdated object, the controller has the shard's page servers check its manifest, as before a split,
and waits for their repair.

**Cost.** One status request per page server and shard after such an error; not measured.

**Test.** `test_backup_of_an_unflushed_tenant_that_the_bucket_lacks` failed without the fix.
