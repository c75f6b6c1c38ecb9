# Where the time goes

**Size: one virtual machine with 32 cores (Intel Xeon), 125 GB of memory and one disk,** which all nodes and clients share.
No cluster of machines was available. "Machines" are therefore the nodes' processes, and the network is the loopback interface, with TLS.
The full job has 3,000 tenants and 200 TB; this run has one busy tenant with 4 GB of WAL, and then 600 small ones. That is the largest size that was tried, not the largest that fits.
The figures are from one run of commit 5bcf2f75, on the otherwise idle machine.

```sh
./baton bench comparison.time_breakdown --perf --parcels 8000000 --transactions 8000 --tenants 600
```

## Method

| Phase | Work | Workers | A worker has finished when |
| --- | --- | --- | --- |
| Load | `bench/workload/schema.sql` with 8 million parcels, in one session | The session, three keepers, two page servers | The script has ended; the keeper has flushed its WAL; the page server reports no ingest lag |
| Saturated traffic | 512 clients run 8,000 transactions each of the parcel workload (`stable-saturated`), after a warm-up of a tenth of that | The clients | Its last transaction has returned |
| Failover | The computes of 600 tenants on three agents get `SIGKILL` at once. The agents stay up. Each tenant has 16 MB of shared buffers and is offered 10 writes/s for 40 s | The tenants | Its longest outage has ended with an acknowledged write |

The run fails unless the stored rows equal the acknowledged writes.

### How the limit is counted

A phase's limit is the largest of these lower bounds. Their inputs are measured at the start of the same run.

| Bound | Count |
| --- | --- |
| CPU | The CPU time of the backends and clients for the same work on the ceiling, divided by 32 cores. The ceiling is PostgreSQL without durability, autovacuum, huge pages or a proxy, with one client per core. For the failover, the work is one start of a single-user PostgreSQL per tenant |
| Disk bandwidth | Three copies of the phase's WAL, at the best of three sequential direct writes of 1 GB. Page servers and object storage count as free |
| Disk latency | Syncs that cannot overlap, at the median time of a 4 kB `fdatasync`: the writes of the client that has the most; for the failover, a vote, the term's first record and a commit |

The bounds assume that the work divides perfectly. The load runs in one session and cannot: on the ceiling, too, it needs its whole CPU time as elapsed time.
The CPU bound takes PostgreSQL's executor as given.

### How the shares are measured

| Figure | Source |
| --- | --- |
| All cores; the disk | `/proc/stat`, `/sys/block/*/stat` |
| Threads on a core, and in a run queue | The growth of `/proc/PID/task/*/schedstat` per second, so a mean number of threads |
| Computing, sockets, files | `perf` samples at 49 Hz, classified by their kernel stacks. Sockets are sending and receiving. Computing is the rest, with TLS, polling, page faults and wake-ups |
| In disk wait | The mean number of threads in state `D`, which includes some kernel locks |
| MB/s written | `/proc/PID/io` |
| What backends wait for | `pg_stat_activity` every 0.1 s. `WalSync` is the quorum's flush, `WalWrite` backpressure, `DataFileRead` a page read |
| Time in commits, page requests and journal syncs | The nodes' histograms |
| Why the last were last | The last tenth against the first half: a client's writes and latencies, and the steps of a tenant's swap from `baton tenant events` |

- Threads are sampled with pauses of 0.2 s. With 600 computes a sample itself takes long, so the cut at 90% is coarse, and a process that starts and ends between two samples is missed.
  The sampler is the row `python3`. `postgres` is the backends and PostgreSQL's own background processes, and `replication` its startup processes.
- Wait events and histograms cover the whole phase, not only the time until 90%. A session that has no backend is not in `pg_stat_activity`, and the sampling query waits for a backend like any other.
- The load's nodes are polled only after the session has ended, so their times include about 0.1 s of measurement.
- The failover's latencies cover all 40 s, and count from the scheduled start.

## Summary: one machine with 32 cores, which all nodes and clients share

| Phase | The last finished, s | Limit, s | Ratio | Workers | 50% finished, s | 90% finished, s | Tail, s | Requests: p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load 8,000,000 parcels | 28.51 | 4.29 | 6.6 | 6 | 28.51 | 28.51 | 0.00 | – |
| 4,096,000 transactions of 512 clients | 24.68 | 19.03 | 1.3 | 512 | 24.12 | 24.55 | 0.13 | write: 4.6 / 13.6; read: 1.9 / 6.9 |
| Replace 600 crashed computes | 10.03 | 0.33 | 30.1 | 600 | 4.93 | 8.98 | 1.05 | write, over 40 s: 3.5 / 6,847.9 |

## Load 8,000,000 parcels

| Lower bound | Seconds |
| --- | --- |
| 29.7 s of CPU time on 32 cores | 0.93 |
| 3 × 1699 MB of WAL at 1188 MB/s | 4.29 |

### Until 90% had finished

All cores: user 7%, system 4%, idle 87%, iowait 2%, irq 0%, softirq 1%, steal 0%. The disk: 378 MB/s written, 0 read.

| Processes | Threads on a core | Of that, % computing / sockets / files | In a run queue | In disk wait | MB/s written | Busiest thread |
| --- | --- | --- | --- | --- | --- | --- |
| blob-1 | 0.19 | 45 / 26 / 29 | 0.00 | 0.14 | 99 | baton 8% |
| etcd | 0.16 | 89 / 9 / 3 | 0.00 | 0.00 | 0 | etcd 2% |
| keeper-1 | 0.26 | 76 / 16 / 7 | 0.00 | 0.13 | 61 | baton 19% |
| keeper-2 | 0.36 | 70 / 24 / 6 | 0.00 | 0.09 | 61 | baton 18% |
| keeper-3 | 0.18 | 68 / 14 / 18 | 0.00 | 0.12 | 61 | baton 12% |
| pageserver-1 | 0.34 | 75 / 8 / 18 | 0.00 | 0.05 | 39 | ps-ingest 12% |
| pageserver-2 | 0.23 | 76 / 13 / 11 | 0.00 | 0.08 | 53 | ps-ingest 12% |
| postgres | 1.50 | 99 / 0 / 1 | 0.00 | 0.04 | 11 | postgres 97% |
| proposer | 0.21 | 67 / 33 / 0 | 0.00 | 0.00 | 0 | postgres 21% |
| proxy-1 | 0.02 | 85 / 15 / 0 | 0.00 | 0.00 | 0 | relay 1% |
| python3 | 0.14 | 100 / 0 / 0 | 0.00 | 0.00 | 0 | python3 13% |

Over the whole phase:

- Mean active backends: 1.0. Wait events: CPU 98%, BuffileWrite 1%, WalSync 1%, WalWrite 0%.
- agent-1, `baton_compute_commit_seconds`: 10 times, 1.59 ms each.
- agent-1, `baton_compute_page_wait_seconds`: 548 times, 0.13 ms each.
- keeper-1, `baton_keeper_journal_sync_seconds`: 8,789 times, 0.54 ms each.
- keeper-2, `baton_keeper_journal_sync_seconds`: 8,482 times, 0.60 ms each.
- keeper-3, `baton_keeper_journal_sync_seconds`: 8,452 times, 0.57 ms each.

### The last ones

|  | Mean of the first 50% | Mean of the last 10% | keeper-3 | keeper-1 | pageserver-1 |
| --- | --- | --- | --- | --- | --- |
| Finished after, s | 28.50 | 28.51 | 28.51 | 28.51 | 28.51 |

## 4,096,000 transactions of 512 clients

| Lower bound | Seconds |
| --- | --- |
| 609.1 s of CPU time on 32 cores | 19.03 |
| 3 × 2320 MB of WAL at 1188 MB/s | 5.86 |
| 1712 serial syncs of 0.30 ms | 0.52 |

### Until 90% had finished

All cores: user 48%, system 27%, idle 14%, iowait 3%, irq 0%, softirq 8%, steal 0%. The disk: 775 MB/s written, 1 read.

| Processes | Threads on a core | Of that, % computing / sockets / files | In a run queue | In disk wait | MB/s written | Busiest thread |
| --- | --- | --- | --- | --- | --- | --- |
| agent-1 | 0.01 | 80 / 20 / 0 | 0.01 | 0.00 | 0 | baton 1% |
| agent-2 | 0.01 | 67 / 8 / 25 | 0.01 | 0.00 | 0 | baton 1% |
| blob-1 | 0.42 | 51 / 19 / 30 | 0.15 | 0.31 | 194 | baton 16% |
| controller-1 | 0.01 | 89 / 11 / 0 | 0.01 | 0.00 | 0 | baton 1% |
| etcd | 0.15 | 90 / 7 / 4 | 0.19 | 0.02 | 0 | etcd 3% |
| gateway | 0.82 | 60 / 40 / 0 | 0.16 | 0.00 | 0 | postgres 82% |
| keeper-1 | 0.79 | 60 / 32 / 7 | 0.38 | 0.56 | 97 | baton 66% |
| keeper-2 | 0.96 | 67 / 28 / 6 | 0.51 | 0.51 | 97 | baton 64% |
| keeper-3 | 0.75 | 65 / 26 / 8 | 0.38 | 0.33 | 97 | baton 61% |
| pageserver-1 | 1.20 | 75 / 10 / 16 | 0.32 | 0.35 | 103 | ps-ingest 21% |
| pageserver-2 | 0.62 | 73 / 9 / 19 | 0.24 | 0.54 | 182 | ps-ingest 20% |
| pgbench | 4.69 | 63 / 37 / 0 | 1.61 | 0.00 | 0 | pgbench 59% |
| postgres | 9.48 | 100 / 0 / 0 | 5.60 | 0.04 | 0 | postgres 41% |
| proposer | 0.46 | 62 / 38 / 0 | 0.29 | 0.00 | 0 | postgres 46% |
| proxy-1 | 5.85 | 62 / 38 / 0 | 1.86 | 0.00 | 0 | relay 74% |
| python3 | 0.19 | 100 / 0 / 0 | 0.04 | 0.00 | 0 | python3 19% |

Over the whole phase:

- Mean active backends: 10.1. Wait events: ClientRead 60%, extend 23%, ProcarrayGroupUpdate 5%, CPU 5%, WALInsert 2%, XidGen 2%.
- agent-1, `baton_compute_commit_seconds`: 818,313 times, 3.48 ms each.
- keeper-1, `baton_keeper_journal_sync_seconds`: 25,171 times, 0.69 ms each.
- keeper-2, `baton_keeper_journal_sync_seconds`: 22,410 times, 0.71 ms each.
- keeper-3, `baton_keeper_journal_sync_seconds`: 23,895 times, 0.70 ms each.

### The last ones

|  | Mean of the first 50% | Mean of the last 10% | client 380 of pgbench thread 5 | client 319 of pgbench thread 4 | client 255 of pgbench thread 3 |
| --- | --- | --- | --- | --- | --- |
| Finished after, s | 23.63 | 24.59 | 24.65 | 24.66 | 24.68 |
| Writes | 1,594.51 | 1,605.63 | 1,644.00 | 1,607.00 | 1,608.00 |
| Mean write, ms | 5.03 | 4.97 | 4.93 | 5.00 | 5.01 |
| Mean read, ms | 2.23 | 2.28 | 2.29 | 2.25 | 2.27 |
| Longest request, ms | 37.76 | 33.71 | 31.16 | 37.87 | 31.78 |

## Replace 600 crashed computes

| Lower bound | Seconds |
| --- | --- |
| 10.7 s of CPU time on 32 cores | 0.33 |
| 3 serial syncs of 0.30 ms | 0.00 |
| One start of PostgreSQL | 0.02 |

### Until 90% had finished

All cores: user 47%, system 33%, idle 15%, iowait 1%, irq 0%, softirq 4%, steal 0%. The disk: 41 MB/s written, 0 read.

| Processes | Threads on a core | Of that, % computing / sockets / files | In a run queue | In disk wait | MB/s written | Busiest thread |
| --- | --- | --- | --- | --- | --- | --- |
| agent-1 | 0.62 | 86 / 5 / 9 | 1.20 | 1.39 | 30 | baton 44% |
| agent-2 | 0.61 | 85 / 5 / 11 | 1.15 | 1.06 | 29 | baton 44% |
| agent-3 | 0.63 | 84 / 5 / 10 | 1.10 | 1.45 | 29 | baton 46% |
| blob-1 | 0.10 | 64 / 0 / 36 | 0.30 | 0.00 | 2 | baton 1% |
| controller-1 | 0.06 | 94 / 6 / 0 | 0.04 | 0.00 | 0 | console 4% |
| etcd | 0.12 | 92 / 4 / 4 | 0.43 | 0.00 | 0 | etcd 2% |
| fleet_load | 0.24 | 75 / 25 / 0 | 1.29 | 0.00 | 0 | fleet_load 0% |
| gateway | 1.53 | 88 / 12 / 0 | 2.94 | 0.00 | 0 | postgres 0% |
| keeper-1 | 0.69 | 59 / 37 / 4 | 0.53 | 0.34 | 10 | baton 63% |
| keeper-2 | 0.68 | 70 / 26 / 3 | 0.53 | 0.20 | 10 | baton 62% |
| keeper-3 | 0.67 | 65 / 32 / 3 | 0.50 | 0.20 | 10 | baton 62% |
| pageserver-1 | 1.67 | 93 / 6 / 1 | 7.06 | 0.00 | 0 | ps-serve 9% |
| pageserver-2 | 1.64 | 91 / 7 / 1 | 6.90 | 0.06 | 0 | ps-serve 9% |
| perf | 0.02 | – | 0.02 | 0.00 | 1 | perf 2% |
| postgres | 9.24 | 97 / 2 / 1 | 8.46 | 0.00 | 0 | postgres 1% |
| proposer | 2.48 | 86 / 14 / 0 | 1.94 | 0.00 | 0 | postgres 1% |
| proxy-1 | 1.80 | 83 / 17 / 0 | 5.45 | 0.00 | 0 | baton 21% |
| python3 | 0.42 | 99 / 1 / 0 | 0.51 | 0.00 | 0 | python3 39% |

Over the whole phase:

- Signaling 6,587 processes took 1.78 s.
- 0 writes returned an error. Every acknowledged write was stored.

### The last ones

|  | Mean of the first 50% | Mean of the last 10% | tenant204 | tenant197 | tenant192 |
| --- | --- | --- | --- | --- | --- |
| Finished after, s | 2.96 | 9.46 | 9.97 | 10.01 | 10.03 |
| Swaps | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| Before the swap, s | 1.14 | 1.88 | 0.70 | 0.69 | 0.65 |
| `pageserver_check`, s | 0.20 | 0.27 | 0.47 | 0.47 | 0.41 |
| `admission`, s | 0.23 | 5.85 | 7.18 | 7.18 | 7.29 |
| `election`, s | 0.20 | 0.24 | 0.31 | 0.31 | 0.31 |
| `tail_commit`, s | 0.30 | 0.40 | 0.48 | 0.48 | 0.43 |
| `archive`, s | 0.22 | 0.21 | 0.28 | 0.32 | 0.38 |
| `term_start_commit`, s | 0.09 | 0.12 | 0.13 | 0.20 | 0.20 |
| `data_directory`, s | 0.03 | 0.03 | 0.03 | 0.05 | 0.05 |
| `postmaster`, s | 0.16 | 0.12 | 0.17 | 0.12 | 0.12 |
| `publication`, s | 0.14 | 0.13 | 0.14 | 0.09 | 0.09 |
| From the swap's end to the write, s | 0.25 | 0.20 | 0.08 | 0.09 | 0.11 |

## What stands in the way

No speed work followed this run. Only the saturated traffic is within twice its limit.

| Phase | Kind | Evidence | Why the last were last |
| --- | --- | --- | --- |
| Load, 6.6 times the limit | One busy thread | The session's backend is on a core 97% of the time, and waits for the keepers 1%. 87% of the cores are idle. Plain PostgreSQL needs 29.7 s of CPU time for the same script | There is no tail: keepers and page servers end with the session |
| Saturated traffic, 1.3 times | Busy | 14% of the cores are idle. Backends use 9.5 cores, the proxy 5.9 and the clients 4.7, the last two 37 to 38% of it in sockets. The gateway's one thread is 82% busy. 23% of the active backends wait to extend a relation | The tail is 0.5% of the time. The last clients had 0.7% more writes and 2% slower reads than the first half |
| Failover, 30 times | Busy, behind a queue | 15% of the cores are idle, and each page server has 7 threads in a run queue. The machine spends about 0.4 s of CPU time per tenant, including the traffic of those that are back, against 0.018 s for a start of PostgreSQL | They waited for others: 5.9 s in the agents' `admission`, against 0.2 s for the first half. No other step differs by over 0.1 s |

The failover grows with the number of tenants. The last of 600 wrote again 10.03 s after the first signal, just beyond the 10 s of a swap, although the signals themselves took 1.8 s.
An earlier run with the command's defaults (a million parcels, 4,000 transactions per client, 300 tenants) took 4.7 s, 11.5 s and 3.95 s, or 13.5, 1.5 and 24.5 times its limits.
The disk's bandwidth measured 1,911 MB/s there and 1,188 MB/s here, so the load's limit is imprecise.
