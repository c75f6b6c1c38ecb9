# A lost etcd reply applied a change twice

**Found by** an independent tester (a model).

**Symptom.** `tenant set --retention 1h` took effect again after a later `--retention 30d` had succeeded.

**Cause.** The etcd client repeated the write on another endpoint, and reported the failed comparison as a conflict, so the caller
applied its change to the newer record.

**Fix.** A conflict after a failed attempt is reported as an unknown outcome.

**Cost.** A command can fail if an etcd member fails while another request changes the same record.

**Test.** `CatalogCacheTest.ConflictAfterFailedAttemptHasUnknownOutcome`. It failed without the fix.
