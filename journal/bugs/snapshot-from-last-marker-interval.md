# A keeper's snapshot from its last marker interval passes as current

**Found by** a model's review of the documented limits. It is fixed by [recovery by pairs](../keeper-exclusions.md), which gives up the 10 s of P4 in run 1 below.

**Symptom.** Keepers A and B acknowledge a commit while C lags. B's machine stops within 100 ms, and boots from a block-level copy that lacks
the commit. While A is unreachable, B and C elect a log without it.

**Cause.** B's markers reach etcd and its peers after the acknowledgement, and the reboot clears the one in shared memory.

**Why no fix keeps both promises.** Take a period in which only A, B, one page server and the compute's machine reach each other. P4 requires a commit there to be
acknowledged, so nothing outside those nodes can know of it. Then the page server and the compute are lost, A becomes unreachable, B reboots, and C and etcd return.

| Run | Before that | B boots from | Required |
| --- | --- | --- | --- |
| 1 | No client writes | Its intact disk | P4: B and C are a majority, so they accept writes |
| 2 | One commit is acknowledged | A copy that equals the disk of run 1 | P1: only B has lost data, so the commit survives |

Every reachable node has the same state in both runs, and so acts alike. Accepting writes breaks P1 in run 2, and refusing them breaks P4 in run 1. Run 1 is
an ordinary power loss, whereas run 2 needs a disk that forgets a completed sync, so version 0.1.0 accepted writes. Only a counter that a restore does not
roll back, such as a TPM's, would separate the runs; it would have to advance before every acknowledgement.

**Failed attempts.** Both were built and run once on a local cluster, on a busy machine. Both pass the test below.

| Design | Insert p50 in three series, ms | One keeper gone, a second rebooted | etcd down |
| --- | --- | --- | --- |
| Unchanged | 1.66, 1.85, 1.64 | A write after 2.0 s | Writes continue |
| After a reboot without a clean stop, recover from all peers | 1.64, 1.84, 1.55 | No write in 30 s | Writes continue |
| Confirm a batch only once etcd has its marker | 5.93, 6.38, 5.34 | A write after 2.0 s | The write fails after 16 s |

The third design was built later. A position is committed once all voters have synced it, or a quorum has synced it and has its markers in etcd. While a voter lags, the others publish
a marker after each batch. Votes and attach replies wait for their markers too, and a keeper stops waiting once etcd is 300 ms late. It passes the test below. Two runs of each build at a load average of 300:

| Insert p50, ms | Healthy | One keeper dead | That, and etcd frozen |
| --- | --- | --- | --- |
| Unchanged | 4.9, 4.1 | 4.5, 4.3 | 3.8, 4.0; at most 20 |
| Third design | 7.1, 6.7 | 12.3, 12.2 | 4.0, 4.6; at most 347 |

The simulator then combined such copies with reboots whenever etcd had not been late. About 3,800 schedules lost no commit. The design was not adopted:

- A rebuilt keeper's catch-up no longer yielded to slow commits: `RecoveryTest.RebuiltKeeperRejoinsAtOnceAndItsCatchUpYieldsToSlowCommits` copied 23 MB instead of 4 MB. Probably the waits for etcd raise the latency that counts as normal.
- In two of those schedules, writes had not resumed after 10 s. The one that was examined had full disks; the design was not shown to be the cause.
- By estimate, each peer of a dead keeper writes to etcd about ten times as often, and [99 keepers](../../docs/capacity.md) already use two of its cores. An etcd that falls 300 ms behind ends the protection, so a large fleet would lose it when it is needed.

The first two may be repairable. The bug would remain whenever etcd is late.

**Test.** `test_keeper_detects_a_snapshot_from_its_last_marker_interval` in `tests/integration/log/test_keeper_reboots.py`. The simulator and
`spec/exclusions.pml` include run 2.
