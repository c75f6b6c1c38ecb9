# A deletion was resent to an older copy of the bucket

**Found by** one failure of `test_keepers_wal_replaces_layers_that_were_evicted`.

**Symptom.** The bucket was stopped for half a second and replaced by a complete older copy. Six layers of that copy's manifest were then missing.

**Cause.** By reading: a page server checks the manifests and then deletes. The transport resent that request for up to 3 s, so it reached the older copy.

**Fix.** A deletion that gets no response fails. Its caller reads the manifests again before it repeats the deletion.

**What remains.** S3 has no deletion that is conditional on another object, so a replacement between the check and the first attempt has the same effect.

**Test.** None forces the race, which was not reproduced.
