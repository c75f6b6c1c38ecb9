# A continuous backup stopped without an alert

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** After restarts during an outage of the cluster's own bucket, nothing was streamed and no alert fired.

**Cause.** The job is stored in that bucket, and only a running job exports the lag.

**Fix.** `BatonBackupUnattended` fires while no controller runs the job or knows that there is none. The streams still resume only after the
outage.

**Cost.** A cluster without a backup gets that alert too during such an outage.

**Test.** `test_controller_reports_that_it_cannot_read_the_backup_job` in `tests/integration/operations/test_backup_continuity.py`. It fails
on 0.2.0. `tests/integration/operations/test_alerts.py` evaluates the rule.
