# A deletion on an older etcd discarded a timeline with commits

**Found by** the simulation of operations, in 1 of 1,442 schedules.

**Symptom.** etcd and its backup return to the middle of a restore that had finished. A deletion or an expiry then purged the restore's timeline.

**Cause.** Only a cleanup, a restore and a recovery checked that a pending successor never had a writer.

**Fix.** A deletion that retains its history checks that too, so it needs a quorum of that successor's keepers.

**Test.** `StateMachineTest.DeletionChecksTheLogOfAPendingSuccessorBeforeItDiscardsThat`.
