# A job ran twice after a swap to a slower clock

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

A daily `pg_cron` job committed, and a swap then moved the primary to an agent whose clock was 5 s behind. The job ran again.

## Cause

The next launcher took the earlier of the stored minute and its own, so that a predecessor's wrong clock could not stop all jobs.

## Fix

It keeps the stored minute unless that is three hours ahead or more, which is `pg_cron`'s threshold for a corrected clock.

## Cost

After a primary whose clock was ahead by under three hours, jobs with a schedule pause until the first minute that has not run. They do the
same on PostgreSQL after a backward step. An offset of three hours or more still repeats runs.

## Test

`test_job_runs_once_after_a_swap_to_a_clock_that_is_behind` in `tests/integration/compute/test_scheduled_jobs.py`. It failed without the fix.
