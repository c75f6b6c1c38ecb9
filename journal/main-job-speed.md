# The speed of the main job

**Problem.** The baseline saturates at 57,000 to 73,000 transactions/s and does not hold the peak of 75,000.
`docs/performance.md` has the outcome; `term-check-cost.md` has the term check.

All figures are from 32-core virtual machines that ran nothing else, with 128 clients in a closed loop and runs of 3 to
4 s. Experimental switches changed between runs of one cluster. The hypervisor withheld 0 to 47% of the CPU time
(steal), which moves throughput more than any change below. CPU times are microseconds per transaction.

## Where the time went

| | Transactions/s | Backends | pgbench | Proxy | Keepers | Proposer | Page servers, blob |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, 3 to 5% steal | 65,000–67,000 | 169–173 | 34 | 55 | 23 | 7 | 9–12 |
| The ceiling, same machine | 96,000–98,000 | 151–154 | 29 | 48 | | | |
| After, 0 to 2% steal | 100,000–105,000 | 112–117 | 33 | 50 | 16–18 | 7–8 | 8 |

Before, 57% of the busy samples were in the kernel: 27% in `send`, 6% in page faults. The largest single symbol was the
unlock at the end of a wake-up, where the interprocessor interrupt is charged: 12%. A quarter to a third of the machine
stays idle while tasks wait in run queues, for the ceiling too. This kernel packs tasks onto few virtual CPUs.

## What each change gains

Three rounds on one machine, each with a new cluster. The first had 7 to 10% steal, the others 0 to 3%. Throughput
falls within a round as the tables grow and compactions start, so differences below 10% prove nothing.

| Configuration | Transactions/s, thousands | Backend CPU | Read p99, ms |
| --- | --- | --- | --- |
| Reference: huge pages, Unix sockets, elided pings, 50 µs of polling | 64.6, 94.0, 98.4 | 148, 117, 116 | 4.0, 2.7, 2.5 |
| Without huge pages | 62.1, 74.7, 77.9 | 166, 151, 151 | 6.0, 4.9, 4.6 |
| Without elided pings | 58.6, 70.7, 70.3 | 150, 125, 134 | 4.4, 3.2, 3.1 |
| Without elided pings, and with TCP to the compute | 54.9, 80.3, 78.5 | 167, 134, 135 | 5.0, 3.3, 3.4 |
| Without polling | 67.0, 78.9, 81.7 | 146, 136, 134 | 5.2, 4.4, 3.8 |
| With 300 µs of polling (kept) | 70.1, 102.2, 95.4 | 139, 110, 116 | 3.6, 2.4, 2.3 |
| With one scheduling group per compute (kept) | 80.6, 105.2, 99.6 | 133, 112, 117 | 4.4, 3.2, 3.6 |

- **Huge pages.** Each backend faulted on each buffer that it touched first; faults fell from 4.0 to 0.4% of all
  samples. `MADV_COLLAPSE` needs no privilege and no system setting, but needs an aligned mapping. Allocating everything
  at start would cost 6 ms per 2 MB and the memory of every idle tenant, so a worker follows the used buffers. It also
  collapses the server's code, which worked on the development machine but showed no mapping in these runs: that gain
  is unmeasured.
- **Unix sockets** to the compute save about 10 µs in a backend and 5 in the proxy. The table shows no gain in
  throughput, perhaps because a compaction fell into the run above them; one earlier pair gave 60,000 against 72,500.
  They are needed for elided pings. Two traps: a Unix socket raises `EPOLLOUT` whenever its peer reads, and
  `inet_server_port()` became null, which a test caught.
- **Polling** keeps a relay thread's CPU from halting, so neither its wake-up nor the host's scheduler is on the path.
- **One scheduling group.** PostgreSQL's `setsid` gave each backend an autogroup with the weight of the whole proxy. With
  `setpgid`, the time that the proxy, pgbench and the keepers wait for a CPU fell by a third to a half. The first trial
  showed a loss and the change was dropped; that run had coincided with a compaction and with steal.
- **Layer files are written back chunk by chunk.** Runs during a compaction had a write p99 of 15 to 40 ms against 8
  to 12. This change follows from that observation and has no measurement of its own.

## What failed

| Attempt | Result | Runs |
| --- | --- | --- |
| 12 relay threads instead of 8 | 54.6, 79.1 and 70.7 thousand/s: smaller batches, and 65 to 78 µs in the proxy | 3 |
| Proposer and keeper loops that poll | No more throughput. Write p50 at the peak 2.8 to 2.9 ms against 3.2 to 3.5, for 1.5 more cores | 3 |
| Writing the journal on the keeper's loop | One connection commits in 0.74 ms instead of 0.88, but write p50 at the peak rose to 3.8 to 4.7 ms | 1, 3 |
| Sending to the third keeper only every 4 ms | 73.3, 79.3 and 85.1 thousand/s, and no hedge against a slow keeper | 3 |
| At most one or two batches in flight | Saves 2 µs, and lost throughput | 1 each |
| Sleeping 1 ms after each 512 kB of layer and object writes | No better p99 at the peak | 3 |
| Huge pages for a busy backend's heap | 2 to 5 µs, within the noise, for up to 2 MB per backend. Removed | 3 |
| `SCHED_BATCH` for backends; 100 µs slices or `SCHED_FIFO` for the serial threads | 74, 65 and 62 thousand/s against 74 | 1 each |
| One CPU per relay thread and its backends | Read p50 0.53 ms against 0.86, but write p50 4.7 against 3.0 and no more throughput | 1 |

Thirty further runs of pinning and priorities were lost to 35 to 47% steal, under which everything gave 10,000 to 34,000
transactions/s. **Wrong guess:** that scheduling was the largest gap. Pinning left the machine as idle as before.

Not tried: io_uring, which the compute's sandbox forbids; a shared-memory ring between proxy and backend; PostgreSQL
with profile-guided optimization, whose code is a third of the busy samples and whose first build would take twice as long.
The experiments' switches were never on the main branch.

## What remains

Without any journal I/O, write p50 fell from 2.9 to 2.0 ms and throughput rose by about 12% (one run each). A commit
has eight wake-ups in series: proposer, keeper loop, journal thread three times, keeper loop, proposer, backend. On an idle
machine they and the disk add 0.6 ms to the ceiling's 0.28 ms.
