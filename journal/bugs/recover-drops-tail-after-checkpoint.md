# A recovery discarded the surviving keeper's WAL after a recent checkpoint

**Found by** a reading of the code by a model.

**Symptom.** If a checkpoint or a term had begun within about 250 ms before the keepers crashed, `tenant recover` lost acknowledged
commits that the surviving keeper had.

**Cause.** [The check for a divergence](recover-drops-tail-of-surviving-keeper.md) took every checkpoint beyond the keeper's stored
commit position for the possible start of another term.

**Fix.** Page servers report the end of the WAL that they last read from a keeper, and the term that wrote it. If the keeper's
history has that term at that position, its WAL continues the committed WAL. Otherwise the former check applies, so the bug stays
open if no running page server has read the end of the committed WAL from a keeper.

**Cost.** Two fields in `TimelineStatus`. Earlier releases omit them.

**Test.** `test_recovery_keeps_the_wal_beyond_a_keepers_stored_commit_position[True]` in
`tests/integration/operations/test_forced_recovery.py`. It failed in 2 of 3 runs without the fix.
