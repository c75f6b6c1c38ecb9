# A hanging credentials command blocked valid keys

## Found by

An independent tester (a model).

## Symptom

Every object storage request of a node waited 20 s for a renewal, although its keys were valid.

## Cause

The command ran under the mutex that every request needs.

## Fix

It runs on its own thread. Requests wait for it only if the keys have expired or were refused.

## Cost

None.

## Test

`UsesValidKeysWhileTheirRenewalRuns` in `src/object_store/s3_transport_test.cc`. The reproduction script failed without the fix and
passes with it.
