# A failed credentials command showed the object store's keys to tenants

## Found by

An independent tester (a model).

## Symptom

`object_store.credentials_command` printed its keys and then failed. An ordinary role got them in the detail of a page read's
error, and the nodes logged them. A warning on the command's standard error also made valid output unparsable.

## Cause

`run_process` merges both streams, and quotes them in its error, which page servers pass on.

## Fix

Only standard output is read, and an error has only the exit status. Standard error is discarded, because a traced script prints
keys there too.

## Cost

The command's own error message is no longer logged. The command can redirect it to a file.

## Test

`OutputOfFailedCommandIsNotQuoted` and `IgnoresStandardErrorOfCommand` in `src/object_store/s3_transport_test.cc` failed without
the fix.
