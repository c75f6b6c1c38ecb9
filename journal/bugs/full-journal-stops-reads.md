# Full journals stopped the reads of every tenant

**Found by** an independent tester (a model).

**Symptom.** During an object storage outage, small commits filled the keepers' disks. Every primary was then replaced, and no successor could start.

**Cause.** A small commit takes a 4 kB block but counts only its WAL toward the quota, and writers were rejected only once the journal was full. The agent took the
blocked flush of the remaining system WAL for a hang.

**Fix.** Writers are rejected while a sixteenth of the disk is still free. That space is for term starts and the WAL that reads cause; idle batches and peers' markers do not use it.
If it is used up as well, keepers report `is_journal_full`, and the agent keeps the primary unless the other keepers form a quorum. (At first one
full keeper sufficed, which hid a real hang; a further tester, a model, found that.)

**Cost.** Writers get 6% less of the disk. Within that last part, a keeper is no durable witness of its peers' markers and writes no idle batches. The reserve is finite:
each flush of system WAL takes 4 kB of it.

**Test.** `SpaceTest.RejectedWritersLeaveSpaceForTermStartsAndReads` in `keeper_test`. It failed without the fix. The agent's part has no test.
