# The time from a lost primary to its successor

Targets for the write outage: 0.3 s for a planned swap, 0.5 s for a crash, 2 s for a freeze. All figures are
from one 32-core virtual machine that ran other work (load average 20 to 70), with 4 GB of shared buffers.

## Problem

The first version started the postmaster after the election. A swap took 200 to 310 ms, in these steps:

| Step | ms |
| --- | --- |
| Page server check, pre-vote and vote | 2 to 6 |
| Commit of the inherited tail, start-up archive, commit of the term-start WAL | 5 to 19 |
| Data directory | 2 to 29 |
| Postmaster | 160 to 250 |
| First connection and provisioning check | 28 to 45 |

I had expected the consensus steps to matter. `perf` showed 61% of all samples in page faults: the postmaster
touches about 150 MB of buffer descriptors, hash tables and WAL buffers, at 4 µs per page.

## Options for the page faults

A microbenchmark touched 160 MB of a shared anonymous mapping, three times per variant:

| Variant | ms | Verdict |
| --- | --- | --- |
| Plain stores | 155 to 184 | |
| `MADV_POPULATE_WRITE` | 160 to 172 | No gain: the cost is the allocation, not the exception |
| The same on 4 threads | 64 to 71 | Needs threads in the postmaster, and idle cores that a rack loss does not have |
| `MADV_COLLAPSE` into huge pages, after 4 s of idleness | 613 to 748 | Worse. Probably the hypervisor had reclaimed the free huge pages |
| The same on 4 threads, directly after such a run | 20 to 54 | Fast only on memory that was just freed |
| 128 MB of shared buffers | a whole resumption took 105 to 139, against 195 to 480 | Too small for the peak |

Huge pages were my first choice, because they would also spare each backend its own page faults. They also
cut the unmapping from 55 ms to 1.5 ms, and may still pay if a background process collapses the buffer pool.

## Decision: do the work before the term

The postmaster starts on placeholder files, initializes shared memory, and waits in a `shmem_startup_hook`
for the archive and the spec. No patch is needed. What remains after the gate takes 11 to 22 ms.

| Change | Gain by itself |
| --- | --- |
| A planned swap prestarts before the election | 160 to 200 ms less outage |
| A primary above 4 MB/s of WAL keeps a spare | The agent's part of a crash: 60 to 150 ms instead of 240 |
| The keepers store which credentials were applied, so later terms skip the connection | 28 to 45 ms |
| `wal_buffers` at PostgreSQL's default of 16 MB instead of 64 MB | Prestart 123 to 128 ms instead of 149 to 158. 32,000 writes took 1.8 to 2.2 s against 2.0 to 2.5 s, and 80 MB of bulk WAL the same time |

A spare for every tenant would cost 100 MB and a process each, for tenants whose clients hardly notice 150 ms.
A silent writer's successor elects first and prestarts afterwards: in the opposite order, the next rank would
start a postmaster too while the first one is still initializing.

The gate has a cost: the spec is final only after it. The storage manager's copy of `start_lsn` had to move, a later
merge dropped the moved line, and new terms then accepted stale pages from a lagging page server. The history checker
found it; the copy is gone and `test_page_reads.py` covers the case.

## Results

The longest time between two acknowledged writes of a client behind the proxy:

| Cause | Light load, 125 swaps each (median, maximum) | 10 to 23 MB/s of WAL, 64 clients |
| --- | --- | --- |
| `tenant swap` | 0.09, 0.23 s | 0.13, 0.20 s |
| SIGKILL | 0.29, 0.61 s (no spare) | 0.12, 0.21 s |
| Frozen compute | 1.15, 1.28 s | |
| Frozen machine | 1.44, 1.64 s | 1.45 s |

The 500 swaps of the first column were consecutive; they lost no write and leaked nothing.
The machine was too busy to reach 40 MB/s. A freeze costs the keepers' silence timeout of 1 s.
Killing an agent with 100 idle primaries: all accepted writes on the one survivor after 1.2 to 1.85 s.
An idle compute costs 44 MB and 3.5 ms of CPU per second, the agent's share included.
