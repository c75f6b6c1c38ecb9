# A job object with a former secret blocked every backup command

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a rotation of the secret and the repair of an older bucket, `backup create`, `status` and `restore` failed.

**Cause.** One unreadable object failed the listing of all jobs, also for the command that would have replaced it.

**Fix.** The listing omits such a job and reports it separately. The record in etcd, or `backup create`, replaces the continuous one. An unreadable
restoration is named by `backup status`, and stops only the deletion of copied objects.

**Cost.** None.

**Test.** `test_unreadable_job_objects_block_no_backup` in `tests/integration/operations/test_backup_job.py`. It fails on 0.2.0.
