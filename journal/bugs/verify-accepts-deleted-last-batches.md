# `backup verify` accepted a copy without its last batches

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `verify` and `restore` succeeded with 1 of 1,001 streamed rows.

**Cause.** Only the batches themselves recorded how far a stream had come.

**Fix.** The leading controller writes the streams' ends to the object `stream-ends`, and a tail that ends earlier counts as damaged.

That object lags by about two seconds, so `backup status` at first reported commits whose deletion `verify` then missed. It now reports only what the
object or the index has. A bucket without a later batch equals that of a site that was lost before the upload, so no check can find more; `verify` prints the
time up to which it has all commits.

**Remainder.** A deletion that includes `stream-ends` is not noticed.

**Cost.** Up to one PUT a second, of which a versioned bucket keeps each. `backup status` shows up to a second more lag than the metric.

**Test.** `test_deletion_of_the_last_batches_is_reported` and `test_deletion_of_a_batch_is_reported_once_the_status_includes_it` in `tests/integration/operations/test_incomplete_copies.py` failed without the fix.
