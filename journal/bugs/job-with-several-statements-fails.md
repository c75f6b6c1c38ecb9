# A scheduled job could not control transactions

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

An imported job `BEGIN; ...; COMMIT` always failed. Writing the test showed that a job's statement also did not see the rows of the previous
one.

## Cause

A tenant runs jobs in background workers, unlike pg_cron's default. Such a worker ran all statements as one command of one transaction.

## Fix

The bundled pg_cron uses an implicit transaction block, and advances the command counter between statements.

## Cost

A larger patch of pg_cron.

## Test

`test_command_has_the_transactions_of_a_simple_query` in `tests/integration/compute/test_scheduled_jobs.py` failed with 0.2.0.
