# An owner that cannot reach object storage keeps its role (open)

**Found by** an independent tester (a model; storage).

**Symptom.** While only a shard's owner is cut off from object storage, no pages are uploaded and `tenant flush` does not return. Queries continue, and the keepers still upload the WAL.

**Cause.** The repair planner and `owner_lag.cc` consider only liveness and ingest positions.

**Why it is open.** No fix was built. No commit is lost and no answer is wrong, and stopping the owner makes the follower the owner. Exchanging the roles whenever only the owner reports
`is_object_storage_failing` would be wrong: an idle follower reads its manifest every 10 minutes and never writes, so it would look healthy in an outage of the whole bucket, and owners would change in each such outage.
The follower first needs a way to prove that it can write.

**Test.** `test_follower_replaces_an_owner_that_cannot_reach_object_storage` in `tests/known_issues/test_open_storage_bugs.py`, an expected failure.
