# The end of a history could be cut after a crash of the keepers

**Found by** an independent tester (a model), from the code. Its 48 attempts on a cluster stayed below the limit.

**Symptom.** Above about 30 MB/s of WAL with a full window of uncommitted WAL, or 100 MB/s without one, a recovery, or a deletion or restore
before the next election, could omit acknowledged commits.

**Cause.** They keep at most 24 MiB beyond the keepers' commit position, which a keeper stored only every 250 ms.

**Fix.** A keeper also stores it after every 4 MiB. A writer leaves at most 16 MiB uncommitted, so the end is within the limit.

**Cost.** One small journal record for every 4 MiB of WAL. Not measured.

**Test.** `ProgressTest.StoredCommitPositionFollowsFastWriter`, on simulated keepers. It failed without the fix.
