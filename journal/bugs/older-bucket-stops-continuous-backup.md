# An older copy of the cluster's bucket ended the continuous backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the repair of the bucket and a restart, no backup ran, without an error or an alert. A site recovery had 1 of 100 rows.

**Cause.** The job was only an object of that bucket, and its absence meant `backup stop`. An older copy could likewise revive a stopped job.

**Fix.** etcd has a record with the encrypted job and the ids of former ones, and the leader gives both the later state. The object stays, since it must
survive the loss of etcd. Controllers of 0.2.0 change only the object, so the record begins once none is registered.

**Cost.** `backup stop` needs etcd. The leader writes the record every five minutes.

**Test.** `test_backup_continues_without_its_job_object_and_stays_stopped_with_it` in `tests/integration/operations/test_backup_job.py`. It fails on 0.2.0.
