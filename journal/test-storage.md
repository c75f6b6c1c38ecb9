# The test clusters keep their data in memory

## The problem

All nodes of all concurrent test clusters shared the machine's one disk. In one run of the fault scenarios, the syncs of that disk took seconds for about 17 s.
Four scenarios failed at the same instant: in each, etcd, the blob service and every running keeper had stalled, and no fault in the record explained that.
P4 needs a working keeper majority, so the checker's premise was false. A stall of 2 s also fails the commands that need etcd, and thereby almost any test on a cluster.

The cause of that stall is unknown. A later run, which passed, had single syncs of up to 2.5 s.

The failed run also showed a bug, [a request that waited 19.7 s](bugs/slow-flushes-restart-wait-limit.md), which is fixed in part and has tests of its own.

## The decision

`./baton pytest` sets `TMPDIR` to `/dev/shm`. No limit, seed, workload or rule of the checker has changed. The integration tests then use up to 31 GB there with 32 cores.

An instant sync would narrow the time in which a keeper has WAL that it has not acknowledged. So the scenarios pass `--sync-latency`, which delays each sync of the keepers,
the page servers and the blob service by a random one of these times:

| Percentile of the disk | Latency | Share of the delays |
| --- | --- | --- |
| 50 | 0.44 ms | 90% |
| 90 | 1.7 ms | 9% |
| 99 | 16 ms | 0.9% |
| 99.9 | 390 ms | 0.1% |

The latencies are those of 13,580 overwrites of 4 KiB with `O_DIRECT` and `O_DSYNC`, 10 ms apart, during that later run.

**Rejected.** Recording each stall as an outage would excuse the checker's time limits, but not the injector's or those of the other tests.

## What the tests no longer cover

An independent reviewer (a model) confirmed the stall from the logs, with syncs of up to 7.4 s, and counted the delays of a keeper's 5,189 journal writes. It judged the tests less strict in these ways:

- The delays are independent, so a quorum masks most of them. They end at 390 ms, and the seed does not fix them.
- etcd, the agents and the integration tests' nodes have no sync latency.
- `tmpfs` accepts unaligned `O_DIRECT` writes, refuses `RWF_NOWAIT`, counts no written bytes and reuses no inode number. Three tests depend on these, and use the fixture `new_disk_cluster`.
  The unit tests and `./baton check-faults` also use a disk, but no scenario in CI does.
