# A restore through the API leaves scheduled jobs stopped (open)

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

After a restore or an undeletion through the HTTP API, a tenant with an active `pg_cron` job is suspended. No job runs until a client connects. 0.2.0 does the same.

## Cause

Only the command with a cluster directory and `backup restore` start the new timeline. The stored operation has no such step.

## Fix

None was tried. The step belongs into the operation, whose request would have to carry `--no-start`, because the command uses the same API.

## Test

`tests/known_issues/api-restore-stops-scheduled-jobs`, an expected failure.
