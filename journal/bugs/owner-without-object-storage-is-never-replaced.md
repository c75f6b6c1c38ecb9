# An owner that could not reach object storage kept its role

**Found by** an independent tester (a model).

**Symptom.** While only a shard's owner was cut off from object storage, no pages were uploaded and `tenant flush` did not return.

**Cause.** The repair planner and `owner_lag.cc` considered only liveness and ingest positions.

**Fix.** While an owner's uploads fail, the controller has it and its follower write and read an object. After three consecutive rounds in which only the follower succeeds, they exchange their roles.

**Failed attempts.** Another tester (a model) found that balancing reverted the exchange every 3 s. A balancing move now requires its new owner to pass the same probe.

**Rejected.** Relying on the owner's error alone. An idle follower never writes, so it would look healthy in an outage of the whole bucket.

**Cost.** One more request per second to each page server, and a small PUT and GET per round while uploads fail. Page servers of 0.1.0 answer neither request and keep their roles.

**Test.** `tests/integration/storage/test_owner_without_object_storage.py`, which failed without the fix.
