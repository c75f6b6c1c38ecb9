# A deletion that began before a replacement of the bucket damaged the copy

**Found by** an occasional failure of `test_keepers_wal_replaces_layers_that_were_evicted`.

**Symptom.** The older copy lacked five layers that its manifest listed, although it had been complete, and `tenant flush` failed.

**Cause.** Inferred from the log and the code: a deletion had read the manifests before the outage. Its last listing was retried across the outage, so the
deletion request, which is never retried, reached the older copy at its first attempt.

**Fix.** The deleter reads its own manifest or tombstone again as the last step before that request.

**Remainder.** A request that is delayed for the whole replacement still reaches the copy.

**Cost.** One more read of a manifest per deletion; not measured.

**Test.** `DeletionThatSpansTheRollbackDeletesNothing` replaces the bucket between the two steps.
