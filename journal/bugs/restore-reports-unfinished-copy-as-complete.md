# A restore reported an unfinished copy as complete

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

The target cluster had a continuous backup whose bucket was down. After 60 s, `backup restore` printed that the cluster's own bucket has all restored data, and
exited 0 while it was still copying. Without the source bucket, the tenant could not start. 0.2.0 did the same.

## Cause

The wait that `create` and `restore` share ended after 60 s of any error in the status, and `restore` then checked only for an error of a restoration.

## Fix

Each command's wait counts only its own errors, so a restore returns either without unfinished restorations or with their error.

## Cost

None.

## Test

`tests/integration/operations/test_restoration_wait.py`. It failed without the fix.
