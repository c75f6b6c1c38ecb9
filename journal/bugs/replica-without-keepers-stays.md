# A replica without keepers served old data without limit

**Found by** an independent tester (a model).

**Symptom.** With `baton.max_replay_lag=5s`, a replica that was cut off from the keepers still served 25 s old data.

**Cause.** The lag was measured against the commit position, which only a keeper's reply advances.

**Fix.** A replica also ends when, for that long, it has received no WAL and no quorum of keepers has confirmed that there is none.

**Failed attempt.** Any keeper's answer counted at first. An independent tester (a model) cut off a zone with the replica
and one keeper, whose empty replies kept the replica running.

**Cost.** An outage of the quorum that outlasts `baton.max_replay_lag` (at least a minute by default) now ends the replicas too, until a quorum returns.

**Test.** `tests/integration/compute/test_replica_without_keepers.py`. It failed without the fix.
