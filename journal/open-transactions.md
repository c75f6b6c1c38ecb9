# Transactions of several statements, large results and COPY

## Problem

The pool gains by running requests back to back. An open transaction keeps its backend, so each of its statements needs a wake-up as in
0.1.0, and passes the gateway as well. Transfers and sysbench reached 0.7 times the peer and at most the rate of 0.1.0.

Unless stated, figures are from 8-core virtual machines that ran everything, in runs of 6 to 12 s. One machine's speed drifted by 30%
within minutes, so smaller differences mean little.

## Profile and roofline

CPU time per sysbench transaction of 20 statements, in µs, from one run each before any change:

| | Client | Proxy | PostgreSQL, all servers | Keepers | Other | Sum | Busy cores | Transactions/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baton | 1,352 | 1,187 | 2,243 | 870 | 386 | 6,038 | 5.8 | 999 |
| 0.1.0 | 1,210 | 1,253 | 2,184 | 588 | 277 | 5,512 | 6.9 | 1,264 |
| Peer | 1,007 | 942 | 2,359 | | 61 | 4,369 | 7.2 | 1,679 |

With all cores busy, these costs allow 0.72 times the peer. The gateway is only about 14 µs per statement; the keepers and the
kernel's disk threads are the difference. The rest of the gap was idle cores: **2.3 of 8 were idle while a transfer's backend waited
14 ms for a CPU.** One sample had 89 runnable threads on one CPU, and one each on two others. The kernel of these machines has the
option `sched_vcpu_pack=15`, which is the probable cause. No other kernel was measured, so the gain below may be specific to it.

## Options

| Option | Transfers/s | sysbench/s |
| --- | --- | --- |
| First series: no change | 3,940 | 1,090 |
| The gateway wakes all backends itself | 3,920 | 930 |
| `SCHED_BATCH` for backends | 4,220 | 930 |
| A backend is bound to its current CPU while it sleeps | 4,690 | 1,040 |
| Every backend is always bound to one CPU | 5,520 | 1,070 |
| Second series: no change | 5,110; 4,820 | 1,480; 1,260 |
| **Bound while six or more woken backends wait** (53c583c) | 7,280; 8,820 | 1,650; 1,950 |
| That, with `SCHED_BATCH` | 6,430; 6,780 | 1,290; 1,460 |
| That, and the gateway polls instead of being woken | 5,550; 5,870 | 1,230; 1,310 |
| No binding, and no round trip for `BEGIN` | 6,100; 6,650 | |
| 0.1.0 | 5,510; 5,880 | 1,650; 1,530 |

- A permanent binding would keep two long queries on one CPU. The seccomp filter lets a process change only its own affinity, so a
  CPU-time timer in the backend ends the binding during a long request. Only a wake-up inside a transaction starts one.
- **The gain did not hold in full.** In the final series of 20 s runs, transfers reached 1.06 times 0.1.0, and sysbench 0.80 times. Baton's
  sysbench runs had 0.90, 0.52 and 0.03 cores of steal and gave 823, 966 and 1,426/s; those of 0.1.0 had 0.47, 0.12 and 0.14 and gave
  1,032, 1,294 and 1,205/s.
- **A proxy that answers `BEGIN` itself** was not built. The row above pipelines it in the client, which bounds the gain at about 30%. `now()`
  could then be later than the reply to `BEGIN`, and a cancel of the queued `BEGIN` would let the next statement run in autocommit.
- A `READ COMMITTED` statement takes a new snapshot, so no earlier term check covers it.

On 32 cores, single runs of 6 s with variants of the binding gave 12,800 to 14,400 transfers/s and 2,300 to 2,800 sysbench transactions/s,
against the peer's 18,000 and 3,970. The runs without it had 3 to 7 cores of steal, so its gain there is unknown. The gateway used up to 0.9
cores while a third of the machine was idle. A second gateway thread is the untried next step.

## Wide JSON rows

`pglz_compress` was 12% of the machine's samples, and almost half of the backend's time. With `lz4` as the default, the backend's CPU time per
update fell from about 480 to 280 µs, and the rate went from 0.85 to 0.95 times that of 0.1.0 to 1.4 times. The peer has the same setting
in the comparison, and gains as much.

## Large results

They ran at 0.72 times 0.1.0 (54 against 75/s), because the link adds an encryption and several copies.

| Change | Result |
| --- | --- |
| The proxy appends runs of rows at once, and sends 15 TLS records per system call (measured together) | Its CPU time per result fell from 29 to 20 ms; 0.88 times 0.1.0 |
| The gateway reads events in place | 0.99 times |

## COPY

It runs at 0.84 times 0.1.0, and this is not fixed. Baton's library is 1% of the backend's profile. Per 20,000 rows, the keepers use 45 instead
of 32 ms, the proposer is woken 72 instead of 36 times, and PostgreSQL's processes wait 9 instead of 4 ms for a CPU. Sending each batch to all three
keepers at once is the probable cause; it was not measured alone.

## A connection per transaction

The case has one client, so its rate is the inverse of a login's latency. It was not profiled or changed. Sixteen client
processes on 8 cores open about 410 connections a second.
