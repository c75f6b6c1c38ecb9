# A replica could not restart during an object storage outage

**Found by** an independent tester (a model).

**Symptom.** After a replica's crash, the tenant had none until object storage returned.

**Cause.** A replica replays from the last checkpoint, but keepers retained WAL only from the position that it had replayed. The new replica then waited for
that WAL, also once later checkpoints existed.

**Fix.** A replica reports its last restart point as its restart position, so keepers retain WAL from there, up to `reader_retention`. The agent starts a replica
only from a checkpoint whose WAL a keeper can serve, and otherwise tries again; the primary writes one every 30 s.

**Cost.** Keepers retain up to a minute more WAL of a tenant with replicas. A tenant without writes, whose first replica starts during the outage, can still lack a readable checkpoint.

**Test.** `test_replica_restarts_during_an_object_storage_outage` in `tests/integration/compute/test_replica_start.py`. It failed without the fix.
