# A scheduled run was skipped after a stall of the keepers

**Found by** an independent tester (a model) of imports and extensions.

**Symptom.** A daily job neither ran nor left a row if the primary crashed while the keepers were frozen over its minute. A swap also dropped the runs that waited for one of the
five workers, or for the previous run of their job.

**Cause.** The launcher [stored a minute as handled](cron-run-skipped-during-swap.md), but kept its runs only in memory.

**Fix.** It stores the pending runs with the minute. A run leaves that list after its row in `cron.job_run_details` has committed, and before its worker starts. A crash between
these steps leaves a failed row, and a run that has started is never repeated. 0.2.0 ignores the list.

**Failed attempts.** None. Storing the minute later would repeat runs.

**Cost.** One more commit per run, except for jobs with an interval in seconds. Its record lists all pending runs.

**Test.** `test_due_runs_start_once_after_a_crash_and_a_swap` in `tests/integration/compute/test_scheduled_jobs.py` failed without the fix.
