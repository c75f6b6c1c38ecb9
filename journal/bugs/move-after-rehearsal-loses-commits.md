# A move after a trial restoration lost the commits in between

## Found by

An independent tester (a model).

## Symptom

`baton backup restore` reported the tenant as present and exited with status 0, although the cluster had only the trial's data.

## Cause

A repeated restoration recognized its finished tenants by their timelines alone.

## Fix

It also compares the end of the backup with the end that the cluster has restored, and fails if the backup has more.

## Cost

A repetition reads the batches of WAL once more.

## Test

`test_deleted_tenant_moves_to_another_cluster_once_its_trial_copy_is_purged` in `tests/integration/operations/test_backup.py`.
