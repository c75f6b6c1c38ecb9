# A repeated upgrade revived a stopped backup

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** After a controller's upgrade, its return to 0.2.0, `backup stop` and another upgrade, the backup ran again.

**Cause.** The first upgrade had stored the job in etcd, and 0.2.0 deletes only the object.

**Fix.** A controller deletes that record when it sees a controller of 0.2.0, and before it replaces the registration of one.

**Cost.** None.

**Test.** `test_stop_by_a_controller_of_the_previous_release_outlasts_its_upgrade` in `tests/integration/operations/test_backup_job.py` failed
without the fix.
