# A keeper's snapshot from its last marker interval passes as current

**Found by** a model's review of the documented limits. The bug is open. No design keeps both P1 and P4 while etcd and the third keeper are cut off; outside such a period, a design that was not built could close it.

**Symptom.** Keepers A and B acknowledge a commit while C lags. B's machine stops within 100 ms, and boots from a block-level copy that lacks
the commit. While A is unreachable, B and C elect a log without it.

**Cause.** B's markers reach etcd and its peers after the acknowledgement, and the reboot clears the one in shared memory.

**Why no complete fix exists.** Take a period in which only A, B, one page server and the compute's machine reach each other. P4 requires a commit there to be
acknowledged, so nothing outside those nodes can know of it. Then the page server and the compute are lost, A becomes unreachable, B reboots, and C and etcd return.

| Run | Before that | B boots from | Required |
| --- | --- | --- | --- |
| 1 | No client writes | Its intact disk | P4: B and C are a majority, so they accept writes |
| 2 | One commit is acknowledged | A copy that equals the disk of run 1 | P1: only B has lost data, so the commit survives |

Every reachable node has the same state in both runs, and so acts alike. Accepting writes breaks P1 in run 2, and refusing them breaks P4 in run 1. Run 1 is
an ordinary power loss, whereas run 2 needs a disk that forgets a completed sync, so Baton accepts writes. Only a counter that a restore does not
roll back, such as a TPM's, would separate the runs; it would have to advance before every acknowledgement.

**Failed attempts.** Both were built and run once on a local cluster, on a busy machine. Both pass the test below.

| Design | Insert p50 in three series, ms | One keeper gone, a second rebooted | etcd down |
| --- | --- | --- | --- |
| Unchanged | 1.66, 1.85, 1.64 | A write after 2.0 s | Writes continue |
| After a reboot without a clean stop, recover from all peers | 1.64, 1.84, 1.55 | No write in 30 s | Writes continue |
| Confirm a batch only once etcd has its marker | 5.93, 6.38, 5.34 | A write after 2.0 s | The write fails after 16 s |

Not built: waiting for etcd only while the third keeper lacks the commit, and giving up when etcd is late. That keeps P4 and narrows the bug to the period of the
proof. Every commit would wait for the slowest keeper or for etcd, and a keeper's failure would send its peers' whole batch rate to etcd.

**Test.** `test_keeper_detects_a_snapshot_from_its_last_marker_interval` in `tests/known_issues/test_open_bugs.py` is expected to fail. The simulator and
`spec/witnesses.pml` exclude run 2, because they check both promises.
