# WAL that was copied in several parts was rejected as damaged

## Found by

An independent tester (a model).

## Symptom

Reads of intact objects failed with "does not match its CRC-32C".

## Cause

After a multipart upload, S3 reports a checksum of the parts' checksums, which the client compared with that of the content.

## Fix

The client ignores a composite checksum. The objects' own checksums still apply.

## Cost

None.

## Test

`VerifiesOnlyChecksumsOfTheWholeObject` in `src/object_store/s3_transport_test.cc`. The reproduction script failed without the fix and
passes with it.
