# A node's clock overstated the time up to which a backup is complete

**Found by** an independent tester (a model) of the core.

**Symptom.** A page server's clock was an hour ahead for 6 s of a continuous backup. A later `backup restore` reported all commits until
3,591 s after one that the copy lacked. With a controller's clock ahead, `backup status` showed a negative lag during an outage.

**Cause.** Streams and copies took their time from the local clock, and readers keep the highest.

**Fix.** Streams, batch names, copies, reports and the lag metric use the time of most nodes (`src/common/cluster_time.h`), which page servers now
[determine too](agent-clock-makes-restore-drop-later-commits.md). A stream or a copy records no time before its node has compared the clocks.

**Remainder.** A time that an earlier version has stored stays until it has passed.

**Cost.** After a node's start beside unresponsive nodes, its first stream or copy waits up to 2 s.

**Test.** `tests/integration/operations/test_backup_clocks.py` failed without the fix.
