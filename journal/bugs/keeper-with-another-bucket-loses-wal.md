# One keeper with another bucket made all keepers discard WAL

**Found by** an independent tester (a model).

**Symptom.** One keeper's settings named another existing bucket. Every node was up, but `tenant undelete` failed with "object storage has no WAL".

**Cause.** Nothing tied a bucket to the cluster, and all keepers discard what one reports as uploaded.

**Fix.** A keeper process uploads only after it has found a shard's object of one of its cluster's timelines. Otherwise its uploads fail with an
error that names the settings, and a peer takes over. A copy of the cluster's own bucket passes this check.

**Cost.** One or two listings before a process's first upload.

**Test.** `tests/integration/log/test_keeper_bucket.py`. It failed without the fix.
