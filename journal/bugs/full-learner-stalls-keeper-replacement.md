# A learner without space stalled a keeper's replacement

**Found by** an independent tester (a model) of the log.

**Symptom.** During an outage of object storage, the spare that replaced a dead keeper was too small for the backlog. The change never
ended, although another spare had room.

**Cause.** The controller gave up only on a learner that was down.

**Fix.** A learner that has reported a full journal for `failover_timeout` is exchanged for another spare within the same change, which
remembers the keepers that it has dropped. Without another spare, the change waits as before.

**Rejected.** Aborting the change: that frees the learner's disk, and the planner selects it again.

**Cost.** None in a change whose learner has space. The small spare is filled once before it is dropped.

**Test.** `test_replacement_leaves_a_learner_whose_journal_is_full` in `tests/integration/log/test_full_keepers.py` failed without the fix.
