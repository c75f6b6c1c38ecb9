# The gateway and the pool of busy backends

## Problem

Only the primary's machine cannot be multiplied, so its CPU time per transaction is the limit. In 0.1.0 each request cost
that machine two packets, two TLS records, and the wake-up of a backend whose caches were cold. The peer pays the same, so
0.1.0 saturated at 0.9 to 1.0 times the peer. Plain PostgreSQL needed about half the CPU time per statement when a few
backends worked through a queue.

## Design

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does input wait? | In a ring of the session | A ring of the backend. When a backend releases a pipelining session, the gateway would have to take back input that it had already written |
| Who assigns sessions? | Backends pop a shared queue | The gateway. Each request would wait for it, or would be queued behind a request that turns out to be long |
| Where is output limited? | The backend waits for the session's credit | The gateway stops reading the backend's ring. The backend's next session would wait for a slow client |
| How does a backend sleep? | On a futex that is its latch's flag | The latch itself, which costs a signal, `epoll_wait` and `read`. A futex of its own would miss signals |
| How is a blocked backend noticed? | The gateway samples wait events while sessions are queued | A hook in every wait, which is a large patch and misses long computations |
| How does a backend start? | The gateway connects to the postmaster, and that socket's end reports the exit | Background workers, which are limited separately and are not client backends to the rest of PostgreSQL |
| How is a link encrypted? | The existing TLS session, with the term's token as pre-shared key | The compute's certificate, which needs a second TLS wrapper and proves only the timeline |

## Three zones

The primary has 8 cores, and round trips take 3 to 7 ms. These are single runs of `bench.comparison`, not alternated, and
0.1.0 and the peers ran with fewer clients. The new path includes early lock release and the keepers' direct reports, whose
share these rows do not separate.

| System | Clients | Transactions/s | CPU time on the primary's machine, µs |
| --- | --- | --- | --- |
| 0.1.0 | 288 | 17,900 | 293 |
| Peer | 288 | 19,200 | 303 |
| Peer with PgBouncer | 288 | 22,800 | 273 |
| Pool | 512 | 55,800 | 89 |
| Pool | 1,400 | 66,300; 80,400; 91,200 | 91; 75; 70 |
| Pool at a fixed 10,000/s | 288 | 9,980 | 307 |

The last row shows that the gain comes from batching: at a low rate every request still has its own packets and wake-ups.

| Transactions/s, 5 s each | Pool | 0.1.0 |
| --- | --- | --- |
| One connection | 114 | 91 |
| A connection per transaction | 30.6 | 19.6 |
| Large results | 47.2 | 44.4 |
| Transfers of several statements | 4,563 | 3,915 |
| Job queue | 2,670 | 2,709 |
| Wide JSON rows | 3,850 | 3,713 |

A profile under the saturating load had the machine 39% idle. PostgreSQL's own code took 29%, the network tunnel 6%, the
gateway process 5% and the proposer 4%. The largest functions were `_bt_first` and `ReleaseAndReadBuffer`. Plain
PostgreSQL with a queue and no durability takes 58 to 66 µs per statement, so little of the gap to that bound is left.

## One machine

32 cores, TLS, single runs of 2 to 8 s at commit 84b8c0f. CPU steal varied from 0 to 9 cores and moved results by up to a
factor of two, so it is given in parentheses.

| Transactions/s | Pool | 0.1.0 | Peer |
| --- | --- | --- | --- |
| Saturated (0.1.0 with 128 clients, the others with 512) | 102,500 (0.3); 65,900 (6.2) | 58,400 (2.3) | 66,100 (4.5) |
| One connection | 945 (0) | 869 (0) | 840 (0) |
| A connection per transaction | 56 (0) | 41 (0) | 58 (0) |
| Large results | 87 (0) | 82 (0) | 67 (0.5) |
| Transfers of several statements | 10,260 (0.8) | 12,190 (2.9) | 13,110 (4.7) |
| Job queue | 4,500 (3.5) | 9,450 (0.9) | 6,370 (0.5) |
| Wide JSON rows | 4,610 (3.8) | 10,450 (0.1) | 7,180 (0.2) |

The warm-up of 3 s was too short: the proxy's main thread was still logging clients in during the measurement, and 1,400
clients reached only 46,200/s. A run at the peak rate reached 70,300/s of 75,000. Whether steal explains the last two rows
is not established.

Transfers are slower because an open transaction keeps its backend: each statement needs a wake-up as before, and passes
through the gateway as well.

## Wake-ups

On the large machine, `futex_wake` was 49% of the gateway's profile, and the gateway used 55% of a core at 65,900
transactions/s. Waking a halted virtual CPU is expensive, and one thread did it for all backends.

| Option | Result |
| --- | --- |
| Wake one backend per 3 or 8 queued sessions (84b8c0f has 3) | A wrong guess. With 512 clients, context switches per transaction were 7.03 for 1, 7.14 for 3 and 6.94 for 8. Removed |
| Spin for 30 µs before sleeping | 6.74 context switches and 91,300/s at a steal of 0.9: no visible gain, and it takes CPU time from other tenants. [Longer polling by fewer backends](request-latency.md) did gain |
| Let 1.25 instead of 2 backends per core run, or plan for 6 of 8 cores | In three zones, 64,000 to 71,000/s and unchanged context switches, at a higher steal than the default's 80,000 to 91,000. Not adopted |
| The gateway wakes two backends, and each woken one wakes two more | Chosen; see below |

The last change (4f1f75f) alone, in three zones, with 300,000 parcels and three alternating rounds of 7 s:

| Transactions/s | The gateway wakes all | Backends share the wake-ups |
| --- | --- | --- |
| Transfers, 256 clients | 2,540; 2,670; 3,180 | 5,000; 4,710; 5,110 |
| Saturated, 512 clients | 45,500; 49,800; 57,500 | 62,700; 47,200; 53,000 |

The second row is within its noise. In one further run of transfers, the pool reached 6,340/s and 0.1.0 reached 5,000/s, and
the gateway used 35% of a core. The one-machine cases were not repeated after this change.

## One machine with 8 cores

Quiet virtual machines ran everything, clients included, in alternating runs of 4 to 6 s. Each row compares runs on the same
machine. Machines differ by 30%, and one drifted by 40% within minutes, so rows cannot be compared with each other.

| Transactions/s | Pool | 0.1.0 |
| --- | --- | --- |
| Saturated, 256 clients | 32,400; 31,900; 39,900 | 20,400; 16,500; 19,000 |
| Job queue | 6,330; 6,950; 6,960 | 7,210; 6,080; 5,300 |
| Wide JSON rows, before 07deaf3 | 3,520; 4,220; 3,500 | 3,250; 3,350; 3,130 |
| Transfers | 3,820; 3,830; 3,500 | 4,140; 3,460; 3,890 |
| Transfers, on another machine with a warm-up of 3 s instead of 5 | 4,340; 5,280; 4,540 | 5,370; 5,700; 5,880 |

The halving of the job queue and of wide rows did not recur. Transfers remain 3 to 16% slower.

| Change | Measure | With it | Without it |
| --- | --- | --- | --- |
| **Chosen** (07deaf3): one more wake-up per blocked backend | Transfers/s | 3,820; 3,830; 3,500 | 3,280; 3,300; 3,130 |
| | On another machine | 5,020; 4,490; 4,420 | 3,920; 4,510; 4,140 |
| | Saturated, mean of 8 | 31,000 | 31,300 |
| **Chosen** (644e835): a wait for the extension lock counts as running | Saturated write p99, ms | 24; 25; 26 | 39; 31; 31 |
| | Wide rows' p99, ms | 23; 20; 20 | 25; 25; 27 |
| Each process wakes 8 backends instead of 2 | Transfers/s | 4,360; 4,120; 3,570 | 5,020; 4,490; 4,420 |
| WAL batches 800 instead of 100 µs apart | Saturated | 32,800; 33,300; 34,000 | 35,600; 33,700; 38,200 |
| Ping rounds up to 800 instead of 250 µs apart | Saturated | 30,900; 37,200; 34,500 | 35,600; 33,700; 38,200 |
| 4 relay threads instead of 2 | Saturated, one run | 24,000 | 23,600 |
| A time slice of 100 µs for relay threads | Saturated, mean of 13 | 40,500 | 39,100 |
| No spare computes | Wide rows/s | 4,260; 4,580; 3,870 | 3,520; 4,220; 3,500 |

- Samples of `pg_stat_activity` led to both chosen changes. During transfers, 55% of the sessions were outside a transaction
  while the machine was 22% idle: `BEGIN` was queued, because only one wake-up per core could be pending. Under insert load, the
  most frequent wait of active backends was the extension lock. That change left throughput as it was.
- The relay's short slice seemed to gain 11% in its first three pairs of runs, and nothing in the next ten.
- Two spares take a fifth of a core each while they preallocate memory, and they start again after each idle gap. Short runs
  consist of that phase. They stay on, because they shorten swaps.

**Twice the peer is missed on one machine.** Single runs on three machines gave 0.84, 1.11 and 1.11 times its saturation. Of
about 215 µs per transaction, pgbench took 50, the relay threads 36, the keepers 37 and all PostgreSQL processes about 70. The peer
took 180 to 316 µs in all. The client and its TLS connection cost both systems about 85 µs, so doubling would leave 5 to 75 µs for
PostgreSQL and three keepers. With 8 threads, pgbench itself is limited to about 160,000 transactions/s (extrapolated).

The write stalls of 300 ms did not occur in two saturated runs of 50 s, whose worst second had a p99 of 68 ms. They remain
unexplained. The collapse into huge pages and the throttling of small writers are untested suspects.

## Drains

The first rule paused new transactions only while every open one was younger than 100 ms. Overlapping transactions of 300 ms
then never allow a pause. The limit now grows with a third of the time that the drain has taken, up to 1 s. A single long
transaction is always older than that, so it still stalls nobody.

Under the history checker, drains last until their deadline. Its idle clients keep a transaction open until they see the
next term, so no rule can find a moment there.

## Idle sessions

10,000 sessions without client TLS, after one query each, added 11.8 kB per session to the compute and 5.9 kB to the proxy
(proportional set size plus page tables). That includes the 32 processes that the burst of queries started. The slots are
reserved address space, so an unused limit costs neither memory nor start time.

## Defects found on the way

- `ExitOnAnyError` made every login error `FATAL`, as intended, but it would also have defeated exception handlers in login
  triggers. The error is now caught and raised again.
- A failed start ended all queued sessions of a pool, even if other backends could serve them.
- A client that sent `Terminate` without reading a large result left its backend waiting for credit forever. The test of
  flow control found that the proxy never closed such a session.
- At the backend limit, only the largest pool gave backends up, and only if it had two more. A new pool could starve.
- A canceled request waited for a backend to raise its error. The gateway now answers it, unless the request exceeds the input ring
  or lacks its Sync. It must also drop the unnamed statement, or a later Bind would execute the previous one.
- Every timeout in a run queue was reported as `53300`. The history checker saw it on replicas whose backends could not start
  without a page server. An audit found three more paths below the backend limit: a frozen compute expired its queue when it
  resumed, a long queue under CPU overload ended sessions, and a drain's pause counted. A start that failed with `58030` or a
  recovery conflict also ended all queued sessions at once.
- A login gave up 100 ms before the wait limit, and the relay counted a whole tick for a wait that had begun inside it.
- A login on a replica did not wait for replay, so a lagging replica accepted an old password.
- The wait limit omitted the opening of a moved session, the first 500 ms of each outage and the time in a drain. The history
  checker saw errors after 10.7 to 12.4 s.
