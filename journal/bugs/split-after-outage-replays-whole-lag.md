# A split after an object storage outage made computes wait for a replay

**Found by** an independent tester (a model).

**Symptom.** A split that was requested during an outage took effect as soon as the store returned. With slowed page servers, the first write
after a crash then took 22 s instead of 0.7 s.

**Cause.** The new shards start from the uploaded manifests. The only upload before a split was optional and limited to 10 s.

**Fix.** Each activation, also a resumed one, first waits until the owners that answer have uploaded what they have ingested.

**Failed attempts.** A full `tenant flush` made a split fail while an owner was down.

**Cost.** A split waits for the upload. After 60 s, it continues in the background.

**Test.** `tests/integration/storage/test_split_with_upload_backlog.py`. Without the fix, the new shards started 23 MB behind.
