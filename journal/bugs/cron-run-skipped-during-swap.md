# A pg_cron run that fell due during a swap was skipped

**Symptom.** An hourly job did not run if the tenant had no launcher at the full hour.

**Cause.** pg_cron keeps the last minute that it has handled in memory, and a new launcher begins with the current one.

**Fix.** A patch lets the launcher store that minute in the WAL while a job is active, and its successor continues from it with pg_cron's own rules for
a clock that jumps forward. `cron.job_run_details` would need no patch, but can be disabled, and does not tell whether a job existed at the missed minute.

The first version let a restored timeline inherit the minute. An independent tester (a model) restored a tenant to before a job's `DELETE`, and the job
deleted the rows again at once. The minute now counts only in its own timeline.

**Test.** `test_cron_run_that_falls_due_without_a_primary_starts_once` in `tests/integration/compute/test_bundled_extensions.py`.
