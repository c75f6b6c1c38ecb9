# A forced recovery ignored shards at different positions

**Found by** an independent tester (a model).

**Symptom.** The shards differed by 464 kB, and `tenant recover` discarded 92 MB that all of them had.

**Cause.** A branch starts from an ingest snapshot and needs the WAL from there. A shard that is ahead has no snapshot at the
position of the slowest, and the WAL was lost.

**Fix.** All shards upload. A shard that is ahead copies its own versions up to the slowest shard's position into a new run, and
takes that shard's snapshot, which does not depend on the shard.

**Cost.** That copy reads the runs that overlap the range; not measured.

**Test.** `test_recovery_keeps_what_every_shard_has_ingested` in `tests/integration/operations/test_forced_recovery.py`. It failed
without the fix.
