# A recovery discarded the surviving keeper's WAL after a recent checkpoint

**Found by** a reading of the code by a model.

**Symptom.** If a checkpoint or a term had begun within about 250 ms before the keepers crashed, `tenant recover` lost acknowledged
commits that the surviving keeper had: up to 18 of 200 rows in the test.

**Cause.** [The check for a divergence](recover-drops-tail-of-surviving-keeper.md) took every checkpoint beyond the keeper's stored
commit position for the possible start of another term.

**Fix.** Page servers report the end of the WAL that they last read from a keeper, and the term that wrote it. They store both with
their local and uploaded runs. The keeper's WAL is committed up to the highest such position, or commit position of another keeper,
at which its history has the same term. From there on it is compared with the WAL in object storage. The former check remains for
runs that an earlier release wrote.

**Failed attempts.** The first fix kept the position only in memory, and did not compare WAL. It missed page servers that had
restarted or were behind object storage.

**Cost.** Two fields in `TimelineStatus`, and one in each manifest and local state file. Earlier releases omit or ignore them.

**Test.** In `tests/integration/operations/test_forced_recovery.py`,
`test_recovery_keeps_the_wal_beyond_a_keepers_stored_commit_position[True]` failed in 2 of 3 runs without the first fix. Each case of
`test_recovery_keeps_the_wal_after_a_checkpoint_although_the_page_servers_restarted` failed in 2 of 3 runs with only the first fix.
