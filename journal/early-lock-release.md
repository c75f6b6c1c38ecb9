# Replies wait for the quorum; backends do not

In 0.1.0 a backend held its locks and its process through the round trip to the keepers. One row took 112 to 176 updates/s in
three zones, and a client outside the primary's zone paid two round trips for a write.

## Method

`python3 -m bench.comparison` ran on seven virtual machines, with round trips of about 3 ms that vary, also inside a zone. A
temporary switch turned off one mechanism at a time in one running compute. Each figure is a run of 4 or 5 s after 2 s of warm-up,
and separate runs are separated by commas. Latencies are in ms, and are the mean of the two zones without the primary, at 10,000
parcel transactions/s from 288 clients. Runs of one configuration differ by about 10%.

| Configuration | Write p50 | Write p99 | Read p50 | One hot row, updates/s |
| --- | --- | --- | --- | --- |
| The peer | 7.0, 7.3, 8.2 | 12, 14, 40 | 2.9, 2.8, 3.1 | 268 |
| Pooled backends that wait at commit | 8.9 / 5.9 | 17 / 12 | 4.6 / 3.2 | 305 |
| Replies depend on the latest commit | 6.1 / 4.2 | 12 / 8.8 | 5.5 / 3.7 | |
| **Replies depend on observed commits** | 5.8, 5.6 / 4.6, 4.3, 4.7, 5.3 | 11, 11 / 8.6, 9.2, 9.9, 10 | 3.6, 3.7 / 3.1, 3.0, 3.0, 3.5 | 5,480 / 6,973 |

A slash separates two series, of which the second had faster round trips. The peer ran right after the second, not in alternation.
Against it, write p50 is 0.64 times and read p50 1.07 times. A write here takes three one-way trips against the peer's four, because
a zone's own keeper is no closer than the others. The hot row is limited by its 32 clients, each waiting 4 ms.

## What a reply depends on

| Design | Result |
| --- | --- |
| The latest commit | Plainly safe. Under steady writes every read waits for a sync, as the table shows |
| A snapshot without the unflushed commits | Wrong. A proxy acknowledges a commit before the compute knows that it is flushed, so a later read would miss it |
| The greatest LSN of the pages read | Not built. It needs no new state, but a transaction's own changes and every hot insertion page would make each statement wait for a sync while it holds locks |
| Lookups in `pg_xact`, with pruning held back until a commit is flushed | Not built. A hot row would keep a round trip's worth of versions on its page, about 45 at 15,000 updates/s. Holding back single tuples can also leave a dead version behind a live one, which pruning reports as corruption |
| **Lookups in `pg_xact`, and cleanups pass their dependency on** | Chosen. Pruning is unchanged, and a read is delayed only if it meets a recent commit |

Reading the code for the chosen design found four ways around the lookup: hint bits that stock PostgreSQL sets once the page's LSN
is past the commit, index entries marked dead because of a pruned tuple, index vacuum, and parallel workers. Disabling the handling
of pruned pages, of dead marks, of index vacuum or of parallel workers each makes `test_early_release.py` fail. The hook must also
cover `TransactionIdDidAbort`, because `heap_update` takes "not aborted" for committed.

`pg_xact` keeps one position for 32 transaction ids, so the first read of a row can wait for a neighboring commit. A first version
of the test assumed exact positions and failed at times. An exact table was not built.

## Keepers report to proxies

A proxy that asked for a position when the reply arrived would learn it a round trip late. A permanent subscription would send each
commit of a slow tenant to every proxy thread. So the ping that accompanies a request subscribes for 20 ms, and only a busy or late
tenant involves the third keeper. The gain of the reports was not measured apart from early release.

Rounds of pings are spaced by the number of requests that they serve. On one machine, 740 requests/s took 2.3 pings and 0.5 reports
each, and 13,000/s took 0.16 to 0.20 and 0.08 to 0.12. A thread that pings for all relay threads was therefore not built: it would add
two wake-ups to every read. Ping elision, Unix sockets to keepers and `read_lease` were last in `5ba03f9`.

## The proposer

| Mechanism | With it | Without it |
| --- | --- | --- |
| A window for bulk writers: write p99 beside a repeated `CREATE TABLE AS` and index build, against about 10 alone | 15, 310, 15 | 1,466, and the rate was not held |
| A time slice of 100 µs: the share of the time that the proposer waits for a CPU at saturation | 41%, 37% | 54%, 56% |
| An eighth of the flush latency between batches: write p50 | 5.6 / 4.6, 4.3, 4.7 | 4.6 / 4.5, 4.3, 4.3 |
| The same: the primary's packets per transaction | 8.9 / 9.2, 9.8, 9.8 | 9.3 / 9.7, 10.0, 10.2 |

The run with 310 ms is unexplained. Two of ten saturated runs without a bulk load had a write p99 of that order too.

The short slice did not change throughput measurably. The proposer still waits because it has the weight of one backend, and an
unprivileged process cannot raise that. In 0.1.0 it waited 74 to 80% of the time.

The expectation that unpaced batches would occupy a core was wrong: the proposer used 14 to 24% of one either way. That pacing, last
in `2f2e33a`, cost about 0.2 ms for 4% fewer packets. Only a fixed interval of 100 µs remains, as a bound for faster networks; the
figures above were taken before that change.

## Request records

A commit record ends with its request's number, reply and state changes: 45 bytes for a prepared `INSERT`. A separate record would
cost a second WAL insertion, and could survive without its commit. `PREPARE TRANSACTION` checks its record's length, so two-phase
commands log a no-repeat record instead, and a lost reply to one is `08007`. One saturated run without the records gave 70,000
transactions/s, within the range of the runs with them.

- A transaction callback was too early for building the record, because `NOTIFY` assigns its transaction id later. It has its own hook.
- The first no-repeat record stopped ingest for good: page servers took every `XLOG_NOOP` record for a transaction id reservation.
  The unit tests covered only the proxy's reader.

The simulator passed 3,000 schedules of 3 s and 4,000 of 20 s with client sessions. It found seven of eight new planted bugs within
100 schedules. The eighth, a surviving dependency that replaces the term check, was missed in 15,000, because busy clients were
already waiting for an earlier reply at each swap. With a client that stays idle until the swap, it takes 625.
