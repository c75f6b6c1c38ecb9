# The job of a dropped role stopped all scheduled jobs

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

No job of the tenant ran, while its health was `ok`.

## Cause

pg_cron's launcher raised an error for a missing role when it loaded the jobs, and again after each restart.

## Fix

The bundled pg_cron loads such a job. Its worker fails to connect, which `cron.job_run_details` records.

## Cost

A larger patch of pg_cron.

## Test

`test_job_of_a_dropped_role_fails_and_stops_no_other` in `tests/integration/compute/test_scheduled_jobs.py` failed with 0.2.0.
