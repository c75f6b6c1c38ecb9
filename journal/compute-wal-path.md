# The compute's WAL path

**Problem.** 15,000 commits/s from 128 backends must reach three keepers, each at the cost of one round trip and one
sync. In a virtual machine a wake-up or a loopback send costs about 10 µs, against well under 1 µs for copying a
transaction's WAL, so the design counts system calls.

## Hand-off

| Option | Verdict |
| --- | --- |
| Hook only `XLogWrite` | Its callers hold `WALWriteLock`: one batch in flight, so a commit waits 1.5 round trips on average. Rejected by analysis. |
| A latch or condition variable per waiter | One `kill` per commit in the proposer, and a signalfd read in each backend. Rejected by analysis. |
| One futex, wake everyone | With several batches in flight, each acknowledgement also wakes the waiters of later batches. Rejected by analysis. |
| **One futex with 32 bitset groups, one group per batch** | Chosen. One system call wakes exactly the acknowledged batches. |

A backend makes one futex wait, and one eventfd write only if the proposer sleeps. The eventfd is edge-triggered, so
nobody reads it. Per batch the proposer makes three sends, up to three receives and one futex wake.

Measured with `pgbench`, one 500-byte record per commit, keepers on tmpfs, on 32 cores at a load average of 30 to 60
from other jobs. The CPU figures are meaningful; latencies under that load are not, and are omitted.

| Clients | Commits/s | Proposer CPU per commit | Proposer sleeps per commit |
| --- | --- | --- | --- |
| 1 | 1,560 | 109 µs | 2.8 |
| 128, fixed rate (3 runs) | 14,700 to 14,850 | 23 to 27 µs | 0.19 to 0.23 |
| 128, closed loop | 29,400 | 14 µs | 0.07 |

In a profile at 15,000 commits/s the proposer spends 91% in the kernel: 39% in `futex_wake`, 38% in `send` and 12%
in `epoll_wait`. Its own code, with the copies and checksums, is the remaining 9%.

**Failed:** the proposer spent 31 to 38% of its time runnable but waiting for a core. Neither `nice -10` nor a
100 µs scheduler slice changed that (3 alternating runs each). The probable cause is that every PostgreSQL child
calls `setsid` and so gets an autogroup of its own, in which priorities have no effect.

**Not tried:** pacing batches on an idle machine, where the proposer may send one per commit; letting woken backends
wake the rest of their batch.

## Other decisions

- **A private ring instead of sending from the WAL buffers.** PostgreSQL recycles a buffer as soon as it is flushed,
  that is, before the third keeper has it.
- **Long transactions stream.** Stock PostgreSQL writes WAL when the buffers are full or every 200 ms. Inserters now
  wake the WAL writer every 512 kB, so that a bulk load overlaps with its replication. The gain is not measured.
- **Throttling is a shared virtual clock in `ProcessInterrupts`.** Delaying acknowledgements would also stall readers
  that evict a page, and holders of buffer locks. The quota's floor is 4 MB/s: with the first choice of 256 kB/s, the
  last fifth of a 256 MB quota computes to 29 s and of a large quota to hours, which is an outage without an error.
- **`SELECT nextval` flushes inside a transaction too.** Flushing only at commit is stock behavior, but id generators
  keep a fetched block after a failed transaction, and swaps are far more frequent than crashes.

With id reservation and the sequence flush disabled, the five tests for them in
`tests/integration/log/test_commit_durability.py` fail.

## Replicas

- **Waiting for the replay position can take 15 s.** A flush position may lie inside a record whose remainder nobody
  needs flushed, and replay only reaches record ends. The startup process therefore also publishes the received
  position whenever it runs out of complete records.
- **Stock recovery needs one byte too many** (`RecPtr < flushedUpto`) when a record that spans pages ends exactly at
  the received position. An idle primary's last commit would stay invisible. Found by reading; patch 08 changes it.
- **Streaming from the segment start,** as stock PostgreSQL does, would need WAL from before a branch point or from
  trimmed segments. Recovery reads only two page headers before the redo pointer, so the receiver synthesizes them.

Time from a commit's acknowledgement until `baton.wait_for_lsn` returns on a replica, on the same loaded machine, one
run each: 1.5 ms (p50) and 5.6 ms (p99) when idle; 2.3 and 13 ms at 10,000 writes/s and 26 MB/s.
