# A spare keeper with a blocked disk stalled a repair

**Found by** an independent tester (a model).

**Symptom.** A dead keeper's replacement never finished, although another healthy spare existed.

**Cause.** The new keeper answered the controller's probes, so it counted as live and the change was not aborted.

**Fix.** A keeper whose journal has completed no write for 10 s reports a health error. The controller then treats it as down: it aborts the change, and replaces it as a member too.

**Cost.** A keeper whose disk pauses for 10 s shows as down. A learner whose disk is full still stalls its change until it has space.

**Test.** `SpaceTest.KeeperIsUnhealthyWhileItsJournalIsBlocked` in `keeper_test` checks the new report, and does not compile without the fix.
