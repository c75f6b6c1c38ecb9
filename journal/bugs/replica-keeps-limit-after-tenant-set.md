# A replica kept a limit that `tenant set` had lowered

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After `tenant set max_connections=50`, a replica ran with 300 for good.

**Cause.** A replica needs limits at least as high as those in the WAL that it replays. Its agent kept the highest that it had seen.

**Fix.** When the replayed WAL lowers a limit, the agent requests a checkpoint, and restarts the replica from it with the lower values. `tenant set` waits for that.

**What remains.** Only a primary writes the lower limits to the WAL, so the replica of a suspended tenant follows at its next resumption.

**Cost.** A checkpoint and a restart of each replica per lowered limit.

**Test.** `test_replica_gets_lowered_limits` in `tests/integration/tenants/test_restarting_settings.py`. It failed without the fix.
