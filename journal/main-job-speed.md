# The speed of the main job

**Problem.** The baseline saturates at 57,000 to 73,000 transactions/s and does not hold the peak of 75,000.
`performance-0.1.0.md` has the outcome; `term-check-cost.md` has the term check.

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

The experiments' switches were never on the main branch. `server-compilation.md` has profile-guided optimization.

## Where a commit waits

The half-peak write p99 had risen from 6.5 to 20 ms. **Wrong guesses:** huge page collapsing, and polling. A block trace
showed journal writes queued behind 4 MB requests on the one disk queue: the blob service's readahead, the follower's
writeback, and discards of up to 27 MB. With all background I/O in requests of 256 kB (`keeper-journal.md`,
`storage-endurance.md`) the stalls of 100 to 230 ms disappeared. Those changes landed together, so their gains are not separated here.

Three timestamps per commit then split its wait, in µs:

| Load | Until the proposer sends | Until a quorum answers | Until the backend runs |
| --- | --- | --- | --- |
| Half the peak | 50–85 | 950–1,200 | 95–125 |
| Saturated | 230–450 | 2,100–2,600 | 430–490 |

A scheduler trace showed 22 backends in run queues while 9 CPUs were idle. The largest share waited behind the relay thread
that had woken them and then kept polling: a socket's wake-up tells the kernel that the waker is about to sleep.

Variants alternated inside one pgbench run, in windows of 0.3 s. The table has the median of 8 or 9 windows in thousands of
transactions/s, for five runs with 3 to 15% of steal; windows of one variant differed by up to a factor of three.

| Variant | Runs 1 to 4 | Run 5, after the I/O changes | Read p99 in runs 1 to 4, ms |
| --- | --- | --- | --- |
| Polling without yielding | 60, 88, 88, 88 | | 4.1–5.0 |
| **Yielding between polls (kept)**; all later rows include it | 64, 109, 94, 94 | 91 | 2.6–3.8 |
| A futex instead of the socket wakes the backend | 62, 92, 92, 96 | | 2.3–3.6 |
| Slices of 100 µs for proposer, keepers and relays | 66, 114, 94, 91 | | 2.3–3.7 |
| Backends and storage on 20 CPUs | 72, 126, 91, 104 | | 2.4–3.4 |
| The same on 16 | 76, 132, 99, 105 | | 2.3–3.5 |
| The same without polling | 64, 100, 90, 93 | | 2.5–4.0 |
| Each backend pinned to one of 18 CPUs | 78, 106, 92, 103 | | 2.6–3.9 |
| Separate CPUs for relays, for proposer and keepers, and for backends | 78, 93, 95, 90 | | 2.4–3.1 |
| Backends alone on the first 14, 18, 22 CPUs; on the last 18 | | 101, 99, 91; 91 | |
| Backends on 18, and proposer, keepers and relays on the others | | 102 | |

**Kept:** backends on half of the CPUs and the proposer on the other half, worth about 10%. That exact combination has no
measurement of its own. A fixed split would halve the speed of CPU-bound queries, so a backend restricts itself only while it
runs for less than 200 µs between sleeps and its proxy is local.

**Rejected:** a shared-memory ring between proxy and backend. The futex row has its wake-up path and gained nothing, and the
socket calls that remain are about 14 µs. Passing the client's socket to the backend would remove the relay, but not with TLS
or across machines, and the proxy could no longer report a lost compute; it was not built.

All three 10-minute runs had a p99 of 615 to 669 ms in their last minute, at about 23 GB of WAL and 60 of 79 GB of disk.
**Wrong guesses:** the balancer, which does not move a lone tenant, and the first etcd compaction at 600 s, which the third run
postponed. Not yet excluded: a size threshold in the compute or a page server, kernel writeback of the file cache, and the
end of the benchmark itself.

Without any journal I/O, write p50 fell from 2.9 to 2.0 ms and throughput rose by about 12% (one run each, before these changes).

## Earlier comparisons

The comparison in `performance-0.1.0.md` supersedes these figures. The one before it (commit 1219962, quiet host) had Baton
saturate at 81,900 transactions/s and the peer at 64,600. Write p99 at half the peak was 19.8 ms (4.0 to 20.8) against the peer's
5.4 (3.9 to 33.9), and at the peak 63 ms against the ceiling's 14.

### In alternation, on a contended host

Median and range of three rounds. **The hypervisor withheld 10 to 33% of the CPU time in 25 of the 27 parcel runs,** so
no system held even half the peak in those, and the latencies at fixed rates measure only a backlog. Every result was correct.

| Transactions/s | Baton | Peer | Ceiling |
| --- | --- | --- | --- |
| Half the peak (37,500 offered) | 28,700 (25,500–37,700) | 18,300 (15,500–31,400) | 26,300 (26,300–38,400) |
| The peak (75,000 offered) | 27,000 (23,000–75,500) | 23,500 (10,400–32,300) | 27,200 (22,400–40,400) |
| Saturated | 31,100 (25,100–35,500) | 18,300 (18,200–22,000) | 26,000 (18,400–30,200) |
| Saturated: write p99, ms | 28 (27–31) | 43 (40–44) | 17 (16–30) |
| Saturated: read p99, ms | 10 (10–12) | 16 (14–17) | 14 (12–24) |
| One connection, commits | 514 (473–648) | 460 (324–487) | |
| Connections with SCRAM, one client | 53 (42–62) | 54 (47–71) | |
| Transfers of six statements, 128 clients | 4,070 (2,680–10,390) | 3,800 (2,590–5,800) | |
| One hot row, 32 clients | 448 (399–1,146) | 454 (358–911) | |
| Job queue, 32 clients | 4,140 (3,280–6,940) | 3,470 (3,110–6,870) | |

### Without alternation, on a quiet host

These runs lasted 2 to 4 s and did not alternate with other systems.

| Measure | Baton | For comparison, on other machines |
| --- | --- | --- |
| Saturated, transactions/s | 99,600 and 105,200; 80,600 at 9% steal | `baseline`: 56,900 to 72,600. Ceiling: 96,000 to 98,000 at 7% steal |
| The peak: write p50 / p99, read p50 / p99, ms (one run) | 2.6 / 14.1, 0.53 / 9.2 | `baseline`: not held. Ceiling: 1.5 / 11.9, 1.1 / 9.5 at 7% steal |
| Half the peak, the same (one run) | 1.5 / 14.0, 0.38 / 2.2 | `baseline`: 1.9 / 5.2, 0.65 / 2.1 in its best run. Ceiling: 0.74 / 1.7, 0.60 / 1.4 |
| One connection: commit p50, ms | 0.86 | Ceiling: 0.28 |

The write p99 at half the peak is worse than the baseline's best run, and is unexplained; compaction after the load is a suspect.
