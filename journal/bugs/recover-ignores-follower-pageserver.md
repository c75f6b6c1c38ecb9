# A forced recovery ignored a follower's WAL

**Found by** an independent tester (a model).

**Symptom.** After the owner of a shard had restarted, `tenant recover` discarded 100 rows that the running follower had.

**Cause.** Only owners were asked.

**Fix.** Every page server of a shard is asked. The one that has ingested the most becomes the owner and uploads its pages. One
that is down no longer fails the command.

**Cost.** None.

**Test.** `test_recovery_keeps_what_only_a_follower_has_ingested` in `tests/integration/operations/test_forced_recovery.py`. It
failed without the fix.
