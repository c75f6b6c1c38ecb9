# An idle continuous backup did not replace its lost index

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The second bucket lost its index while no tenant wrote. `backup verify` found no backup, and the lag raised no alert. By the code, that could last six hours.

**Cause.** The garbage collection noticed the loss, but only a failed update of the index began a new run, and idle tenants cause no update.

**Fix.** That error of the collection schedules an update.

**Remainder.** The loss is noticed only after up to `backup_interval`, and the lag does not show it meanwhile.

**Cost.** None.

**Test.** `test_idle_backup_writes_a_lost_index_again` in `tests/integration/operations/test_backup_job.py`, which failed without the fix.
