# Benchmarks that resemble applications

The comparison had short runs, data that fits in memory, and mostly single statements. It therefore showed neither the stalls of long runs nor
that Baton is slower than the peer on what frameworks send. `docs/performance.md` defines the new cases.

## Choices in the soak run

| Question | Choice | Reason |
| --- | --- | --- |
| Partitions by clock time or by event id | By id, which follows time | The data's size then does not depend on the offered rate, so all trials of a search share one load |
| Which parcels are new | Every fourth event starts the next parcel | With only a moving window of random parcels, many of the newest parcels have no recent event, so their reads would be cold |
| How the tenant ages | A lower `autovacuum_freeze_max_age` on the parcel table | It starts the same vacuum on both systems. `pg_resetwal` does not apply to Baton |
| Unnamed and prepared statements | Two pgbench processes | The protocol is an option of the whole process |
| Shared buffers | A quarter of the memory on both systems | The peer has a process per client |

## First results

These are **single runs** that checked the benchmarks, on a quiet 32-core machine and on 100c89f, whose request path is that of 4c35059. No search
for the sustained rate, no run of 30 minutes and no run in three zones has been made.

| Transactions/s for 4 s | Baton, 16 clients | Peer | Baton, 128 clients | Peer |
| --- | --- | --- | --- | --- |
| Transfers | 2,690 | 4,424 | 11,709 | 18,022 |
| Transfers with syncs 3 ms slower, for 3 s | 498 | 1,534 | | |
| ORM | 1,560 | 2,918 | 6,657 | 11,190 |
| sysbench | 860 | 1,742 | 2,905 | 4,220 |
| Order entry, 64 warehouses | 2,102 | 3,823 | 5,803 | 12,584 |
| Order entry, 4 warehouses | 1,426 | 2,410 | 1,295 | 2,193 |

A soak run of 60 s offered 10,000 transactions/s on 6.4 GB of data, with 640 MB of memory. The peer had no late transaction. Baton had 61%, with a write p99 of 0.4 to 1.3 s
even before its machine failed, and two sessions ended with "the compute has ended the session". In a second run, on 86a9a3c with 1.9 GB, 43% were late and the kernel's log showed
that it had killed backends: **a compute with 160 MB of shared buffers and 128 clients does not fit in 640 MB**, whereas the peer does. That probably
also [ended the two sessions](bugs/killed-backend-ends-its-session.md). The default of 1,024 MB has not run at full size.

## First search on a quiet machine
One search per system at 484fe503, on 32 cores, with 5 GB of data and trials of only 30 s: `--memory-mb 512 --trial-seconds 30 --warmup 10 --seconds 0 --peer-wal-mb 2048`, and `retention=1min` for Baton. It gave no sustained rate for either system.

| System | Offered rate, in order | Late | Worst write p99 per 10 s |
| --- | --- | --- | --- |
| Baton | 10,000/s, directly after the load | 75%, and at least seven sessions ended | 13 s |
| Baton | 5,000, 7,071, 8,409 and 9,170/s | None | 7.7 to 8.6 ms |
| Peer | Not recorded | A backend died, and the server restarted | |

The search stopped at 9,170/s only because its first trial had failed: p99 was no higher there than at 5,000/s. The causes of both failures are unconfirmed. The guess is that 128 clients' backends exceed a control group of 512 MB, so that the kernel kills one. A search should therefore use the default of 1,024 MB, and start well below the expected rate.

[The later searches](performance-0.2.0.md#the-sustained-rate) did so.
