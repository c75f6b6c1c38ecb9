# A scheduled job was recorded as succeeded before it had committed

**Found by** CI: `test_command_has_the_transactions_of_a_simple_query` failed now and then.

**Symptom.** `cron.job_run_details` had `succeeded` and an `end_time` for a run that was still working, and that then failed in a later statement or at its
commit. If the primary was swapped meanwhile, the row stayed `succeeded`.

**Cause.** pg_cron's launcher recorded success at each `CommandComplete` of a background worker, which also precedes the last commit.

**Fix.** The bundled pg_cron records success at `ReadyForQuery`, and only outside a transaction. The first error, an open transaction at the end of the command, or an exit without
either is a failure. A run that has committed when the launcher finds its job unscheduled is no longer recorded as `job canceled`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_run_has_no_outcome_before_its_last_commit` in `tests/integration/compute/test_scheduled_jobs.py` holds the job at a lock. Its four cases failed without the fix.
