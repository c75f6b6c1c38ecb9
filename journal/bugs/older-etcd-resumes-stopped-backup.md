# An older copy of etcd resumed a stopped backup

**Found by** an independent tester (a model), on the operator's tools. The job's record in etcd, itself a fix, had introduced it.

**Symptom.** After `backup stop` and the return of etcd to an earlier copy, later commits reached the second bucket again.

**Cause.** The record's writes advanced no lineage, so the older etcd was accepted, and its record passed for later than the missing object.

**Fix.** `backup stop` also writes a key that advances the lineage. The older etcd is then rejected, and `catalog restore` voids its record. The record
itself does not advance it, because the leader rewrites it every five minutes.

**Cost.** An etcd from before a stop needs `catalog restore`, as one from before any change of a tenant does.

**Test.** `test_older_copy_of_etcd_does_not_resume_a_stopped_backup` in `tests/integration/operations/test_backup_job.py`. It failed without the fix.
