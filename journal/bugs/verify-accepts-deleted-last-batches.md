# `backup verify` accepted a copy without its last batches

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `verify` and `restore` succeeded with 1 of 1,001 streamed rows.

**Cause.** Only the batches themselves recorded how far a stream had come.

**Fix.** The leading controller writes the streams' ends to the object `stream-ends`, and a tail that ends earlier counts as damaged.

**Remainder.** The object lags by about two seconds, and a deletion that includes it is not noticed.

**Cost.** Up to one PUT a second, of which a versioned bucket keeps each.

**Test.** `test_deletion_of_the_last_batches_is_reported` in `tests/integration/operations/test_incomplete_copies.py` failed without the fix.
