# The speed targets of 0.2.0, and what was measured

All runs were on otherwise idle virtual machines with 32 cores. [The manual](../docs/performance.md) has the commands and the ranges.
The sustained rate and the ten minutes at the peak are from 52c728f4 with the soak run's new load. The recovery times are from e4998720,
and the rest is from 5857dd62, whose relay threads share a burst sooner.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Sustained rate, one machine | 75,000/s | 30,500/s; 2.2 times the peer, and 1.2 in the worst pair | **Missed** |
| The same in three zones | 2 times the peer | [No result](three-zone-run.md) | Not measured |
| Worst 30 s of write p99 at the peak | Twice the best | 592 against 5.9 ms, one run | **Missed** |
| Saturated parcels | 2 times the peer | 1.85; 151,100/s is twice the peak, but the worst run had 131,300 | **Missed** |
| Transfers, ORM and sysbench, 16 clients | 1.2 times | 1.01, 1.03, 0.76 | **Missed** |
| The same with 128 | 1.2 times | 0.90, 0.80, 0.81 | **Missed** |
| Order entry, 16 and 128 clients; 4 warehouses | 1.5; 2 times | 0.95, 1.16; 1.52, or 1.0 against the peer's best run | **Missed** |
| Read p50 at half the peak | No slower | 0.52 against 0.68 ms | Met |
| Normal p99 after a crash; a frozen machine | 1 s; 2 s | 1.0 s; 2.5 s, one run | Met; **missed** |
| A quiet tenant's commit; a neighbor's p99 | Below the peer; 1.5 times | | Not measured, and nothing was tried |
| No case slower than on 4c35059 | | Earlier runs of 4c35059 on another machine had 100,300 parcels, 12,200 transfers and 10,100 hot-row updates a second | Not run in alternation |

## The sustained rate

The searches ran in the order peer, Baton, Baton, peer, peer, Baton. They started at 28,000/s for Baton, and at 10,000 and then 12,968/s for the peer.

| System | Sustained, /s | Lowest failed rate, and its late share | At that rate: stolen cores; the most frequent waits |
| --- | --- | --- | --- |
| Baton | 28,000 | 30,534: 0.3% | 1.4; `DataFileRead` 9, `ClientRead` 6, `LockManager` 4 |
| | 33,298 | 36,312: 92% | 0.1; `DataFileRead` 10, `ClientRead` 9, `LockManager` 7 |
| | 30,534 | 33,298: 22% | 0.1; `DataFileRead` 8, `ClientRead` 7, `LockManager` 4 |
| Peer | 12,968 | 14,142: 25% | 11.3; `SyncRep` 14, `WALWrite` 12, `DataFileRead` 5 |
| | 14,142 | 15,422: 2.9% | 0.0; `WALWrite` 10, `SyncRep` 9, `DataFileRead` 8 |
| | 25,936 | 28,283: 4.4% | 0.1; `SyncRep` 13, `WALWrite` 12, `DataFileRead` 6 |

**The peer fails by stalls of its disk, and Baton by throughput.** A probe's sync took up to 101 ms in the peer's second search. At 36,679/s the peer had only 18% late
transactions, where Baton had 92% at 36,312/s. With a disk for each server, the peer may well sustain as much as Baton.

At Baton's limit 22 cores are busy: PostgreSQL 11.3, which is 340 µs per transaction, the proxy 4.5, pgbench 3.5 and the keepers 2.3. Page servers use less than 2.
The disk reads and writes 200 to 250 MB/s each. So 75,000/s would need about 50 cores. Only about 25 backends are active, and waits for `LockManager` grow with the load;
the likely cause is that unnamed statements lock every partition, which exceeds the 16 fast-path locks. Nothing was tried against this limit.

**Overload exceeds 1 GB.** In each of Baton's searches, the kernel killed one process during a trial above the sustained rate. No client got an error, and no write
was lost. Later trials of two searches followed such a kill. The peer had none. Which process grows was not established.

**A wrong first result** was 31,124 against 4,243/s. Even at 3,000/s, the peer's disk wrote 290 MB/s and discarded 118, while autovacuum processed the load and after
the previous system's files had been deleted. The run now loads frozen rows and waits for an idle disk, and the peer got 6 instead of 2 GB of WAL. The three changes were not measured separately.

## The peak

Write p99 in each 30 s, in ms, with 0.06 cores of steal: 7.7, 6.0, 11, 14, 466, 592, 439, 7.1, 176, 62, 20, 59, 11, 112, 18, 32, 475, 92, 169, 5.9.
Read p99 over the run was 217 ms and write p99 230, so the stalls are backlogs of all requests. The machine used 23 cores. Page stamps and polling
[added headroom](peak-stalls.md), and the worst interval fell from 470–2,000 ms in runs of half this length, but this run had no timeline, and the trigger remains unknown.

The three rounds of faults began with a backlog, so their normal p99 was 1.1 s and their recovery times are void. The machine had about 2 cores of steal on average.
Nothing was tried to shorten the recovery from a frozen machine, whose outage of 0.44 s leaves 33,000 transactions to catch up.

## Transactions of several statements

With 128 clients Baton keeps 21 to 22 cores busy, and spends 1,359 µs per transfer against the peer's 1,132, 2,341 against 2,077 per ORM transaction, and 6,417 against 5,306 in
sysbench. No stage dominates. [The profile](statement-latency.md) has the stages and the options, and [page stamps](page-stamps.md) the gains so far.

## Page reads

This compares 5857dd62 with itself without f63dae31, which ends blocks between pages, and e89d57b5, which makes object requests cheaper. The runs alternated.

| Measure | Without | With |
| --- | --- | --- |
| From disk: reads/s | 27,717; 21,518; 16,685 | 33,131; 27,758; 35,805 |
| Blocks, kB and µs of CPU time per page | 1.72; 30; 201 to 246 | 1.01; 11; 161 to 180 |
| From object storage: reads/s | 4,544; 3,142; 5,125 | 4,707; 7,969; 6,537 |
| p99, ms | 88; 83; 63 | 54; 38; 41 |
| GETs and µs per page | 1.22 to 1.29; 706 to 774 | 0.67 to 0.69; 422 to 446 |

The last two runs without the changes had more steal than most others, so the counts are better evidence than the rates.
