# What limits a busy tenant on one machine

**Problem.** On 32 cores, 128 clients reached 74,000 transactions/s, as the peer did, and 512 clients reached 118,000, which was 1.35
times the peer. A quarter of the machine stayed idle. A point read took 1.3 ms, of which PostgreSQL executed for less than 0.1.

## Bounds first

The expected cause was the term check: each of eight relay threads pings by itself, and the busiest keeper's thread was 90% utilized.
Before a shared ping round was built, temporary switches removed each suspect altogether. These are single runs of 4 s on a quiet machine.

| Thousands of transactions/s | 128 clients | 512 clients |
| --- | --- | --- |
| Unchanged | 76 | 97 |
| No term check | 81 | 115 |
| WAL batches 500 instead of 100 µs apart | 76 | 111 |
| Both, and 16 instead of 8 pgbench threads | 77 | 101 |
| 16 pgbench threads | 66 | 89 |
| Three relay threads | 76 | 93 |
| Relay threads that do not poll | 72 | 99 |
| All files in memory, with 3 and 0.4 cores of steal | 64 | 111 |
| The peer | 66 | 75 |
| The ceiling: the peer without any durability | 133 | 81 |

**That was a wrong guess.** No ping at all gains less than a tenth with 128 clients, and saves 5 of 200 µs with 512. A shared round
could gain only a part of that, and would add wake-ups between threads, so it was not built. Neither were io_uring batches: entering
system calls is 5% of a relay thread's profile, and the TCP stack and the wake-up of the client, which they do not avoid, are a third.

Timestamps on each request then showed where its time went. These are means in µs over reads and writes, on a shared machine.

| Stage | 128 clients | 512 clients |
| --- | --- | --- |
| From the reply to the client's next request | 280 | 780 |
| The link, both ways | 330 | 1,150 |
| The run queue | 280 | 1,300 |
| Execution | 95 | 110 |
| Until the gateway reads the reply | 140 | 510 |
| Held in the proxy, mostly by writes that wait for their sync | 440 | 640 |

With 512 clients, 150 sessions were queued while only 12 backends executed. Backends waited for a CPU for as long as they used one. The
kernel of these virtual machines places woken processes on CPUs that are already awake, so a woken backend often ran only after its waker
had emptied the queue. The peer's backends wait likewise. **The gains below may be smaller on other kernels.**

## Designs

Temporary switches, which were not kept, changed once a second under one continuous load on a quiet machine. Cells have three samples, in thousands of transactions/s.
The samples of every design fell during a run with 512 clients, probably as the tables outgrew the shared buffers.

| Design | 128 clients | 512 clients |
| --- | --- | --- |
| Eight relay threads, unchanged | 68, 73, 65 | 114, 77, 86 |
| The gateway polls | 65, 75, 61 | 86, 82, 87 |
| The gateway wakes all backends itself | 62, 58, 57 | 89, 78, 77 |
| At most ten backends are woken | 81, 67, 69 | 113, 86, 94 |
| Each backend is bound to one of the 32 CPUs | 67, 66, 57 | 82, 123, 89 |
| Twelve backends are bound to twelve CPUs | 85, 51, 56 | 72, 50, 63 |
| `SCHED_BATCH` for backends | 77, 64, 66 | 127, 75, 83 |
| A time slice of 100 µs for backends | 77, 60, 62 | 83, 116, 74 |
| The gateway and four backends poll, and others are woken as before | 72, 65, 67 | 122, 120, 76 |
| **Ten backends poll, and no other is woken** | 91, 75, 81 | 133, 87, 81 |
| **Four relay threads** | 70, 69, 82 | 109, 124, 96 |
| Four relay threads, and the gateway polls | 84, 81, 85 | 121, 90, 105 |
| Four relay threads, and the gateway and ten backends poll | 87, 106, 99 | 149, 135, 95 |
| The same without the term check, and with WAL batches 300 µs apart | 96, 101, 82 | 157, 160, 94 |

**Polling backends** cut their wait for a CPU from 127 to 15 µs per transaction. A fixed number would suit only one workload. In the chosen
form, a backend polls for as long as it has worked, and a sleeping one is woken only after a session has waited 300 µs. The
pool thus settles near twice the cores that its work needs. Delays of 200 and 500 µs, and two to four times the budget, were all within
119,000 to 138,000/s with 128 clients, against 98,000 without polling (single samples on a shared machine with faster cores).

**A polling gateway** gained nothing beside eight relay threads, and 13% beside four. On top of polling backends, five series on a loaded shared
machine gave 3, 6, 12, 13 and 19% more. It now polls from 30,000 messages/s, which includes the statements of open transactions.

**Fewer relay threads** saved about 50 µs per transaction, in polling, links and pings. A thread's fixed costs per batch keep it 70% busy at almost
any load, so the balancer had spread one tenant over all eight. Its threshold is now 90%.

A relay thread still polls for most of a core at 10,000 requests/s. Without polling, 128 clients lost 5% in the first table.

## Result and roofline

Three alternating rounds of 20 s on a quiet machine, in a prototype on 57b6eab that had other changes too. The cases ran in the order of the columns, after
10 s of warm-up for the first and 2 to 5 s for the others. The first run of the peer and of 0.1.0 had up to 4.7 cores of steal. The tag `baseline` has client TLS but no
internal encryption. 1,400 clients were not repeated; they had been slower than 512 for Baton and for the peer.

| System | 512 clients, transactions/s | 128 clients | Write p99 at half the peak, ms | Read p99 there | One hot row, updates/s |
| --- | --- | --- | --- | --- | --- |
| Baton | 154,636; 151,683; 155,818 | 90,700; 112,764; 113,576 | 5.56; 4.01; 3.70 | 2.81; 2.50; 1.98 | 9,674; 11,093; 11,161 |
| Peer | 75,976; 91,912; 87,071 | 56,065; 85,666; 86,373 | 15.5; 4.81; 4.70 | 4.99; 1.14; 1.07 | 742; 846; 817 |
| 0.1.0 | | 43,122; 75,480; 75,788 | 6.22; 2.85; 2.93 | 4.27; 1.38; 1.41 | 785; 1,225; 1,271 |
| `baseline` | | 66,998; 63,970; 66,231 | | | |

Baton saturates at 1.78 times the peer and 2.3 times the baseline, so **twice the peer is missed**.

| CPU time per transaction with 512 clients, µs | Baton | Peer |
| --- | --- | --- |
| pgbench | 38 | 49 |
| Relay threads, or HAProxy | 39 | 47 |
| Backends and spare computes | 62 | 188 |
| Gateway and proposer, or WAL senders | 10 | 5 |
| Keepers, or standbys | 18 | 9 |
| Page servers, object storage and etcd | 13 | |

At 178 µs, 32 cores allow 180,000 transactions/s, and Baton reaches 86% of that. Without any polling, the same work is an estimated 150 µs, or 213,000/s
with every core busy all the time. Twice the peer is 174,000/s. What remains is spread over all components: the client's TCP and TLS connection alone costs
about 45 µs at its two ends, and a shared ping round could save at most 5.

The tail at half the peak is a loss: write p99 was 2.9 ms in an earlier series of shorter runs. The cause was not isolated. Baton had written about
three times as many rows as 0.1.0 by then, so some reads probably missed the shared buffers; polling and the delayed wake-ups are the other suspects.

## Measured again, with page stamps

Three alternating runs of 5 s on 32 cores. **The host was overloaded**, so they show only that polling does no harm when CPUs are scarce.
The columns are the rounds. Cells have thousands of transactions/s, the machine's µs of CPU time for each, and the stolen cores.

| Case | Version | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Parcels, 512 clients | Before | 104; 213; 0.7 | 37; 280; 14 | 34; 293; 15 |
| | Polling alone | 94; 225; 3.9 | 60; 259; 9 | 104; 215; 2.2 |
| | And fewer relay threads | 38; 279; 13 | 45; 254; 12 | 50; 265; 11 |
| Parcels, 128 clients | Before | 69; 301; 0.3 | 23; 413; 13 | 22; 418; 13 |
| | Both changes | 27; 350; 11 | 27; 337; 11 | 28; 355; 10 |
| Transfers, 128 clients | Before | 11.8; 1,575; 2.7 | 4.9; 2,242; 12 | 3.4; 2,466; 14 |
| | Polling alone | 6.6; 1,900; 10 | 3.5; 2,565; 13 | 9.7; 1,653; 5 |
| | And fewer relay threads | 5.1; 1,716; 12 | 5.3; 1,731; 12 | 5.8; 1,714; 12 |

Fewer relay threads cut the packets of a transfer from 60 to between 45 and 50, and those of a parcel transaction from 7.3 to 6.1.

A profile on 4 cores of a busy machine had no function above 2.1% of the samples. The relay threads spent 60% of their time in the kernel and 13% in Baton's own code.
