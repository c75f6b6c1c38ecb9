# A replica waited for a checkpoint that nothing requested

**Found by** an independent tester (a model), in the page store.

**Symptom.** The first replica of an idle tenant did not start during an outage of object storage. After a repaired rollback of the bucket, new replicas ended three times a second.

**Cause.** A replica replays from the last checkpoint. That WAL was only in the bucket, or had a gap, and a primary without writes makes no further checkpoint.

**Fix.** The replica's agent asks the primary's agent for a checkpoint if that WAL is unreadable, or before its fourth start from the same checkpoint.

**Cost.** A replica that keeps failing for another reason causes a checkpoint per minute; not measured. An agent of 0.2.0 refuses the request.

**Test.** `test_replica_starts_although_wal_since_the_checkpoint_is_lost` fails on 0.2.0 for both triggers.
