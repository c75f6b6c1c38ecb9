# After compaction, one damaged WAL bit made every log of a keeper stale

**Found by** an independent tester (a model).

**Symptom.** Two keepers restarted with one flipped bit each in a WAL payload. Both declared all their logs stale, and no tenant had a quorum.

**Cause.** The writer's state digest took the end of each copied range (`kWalCopy`, from compaction or gap repair) as the end of
the log. Replay does not, so no later batch's digest matched until that log's next append or checkpoint.

**Fix.** Only an append changes a log's end in the digest. The format is unchanged.

**Cost.** None.

**Test.** `RecoveryTest.DamagedWalAfterRelocationMakesNoLogStale` in `keeper_test`. It failed without the fix. The simulator finds it as the planted bug `relocation_changes_digest`.
