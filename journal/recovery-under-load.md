# Recovery under load

Targets: write p99 within twice its normal value 1 s after a crash and 3 s after a machine's loss, and no wait above 0.2 s in a
planned swap at the peak. With [warm spares](cache-after-a-swap.md#warm-spares), one machine at the peak still took 5 s, over 7 s
and 0.44 s, and three zones had never been measured.

Figures are from `./baton bench failover.faults` with a million parcels. "Normal" needs four consecutive windows of 0.5 s, and
"first" is the first such window, when the backlog is gone. One machine has 32 cores and runs nothing else. Three zones are eight
virtual machines with round trips of about 3 ms, whose traffic passes through tunnels that use their cores.

## Where the time goes

A backlog takes its own length divided by the headroom to disappear. At `16d0451`, 128 clients on one machine had no headroom at
all: they built backlogs without a fault. 512 clients drained 0.2 to 0.4 s per second. Most of the earlier miss was therefore the
[request path](proxy-relay.md), not the swap.

A temporary trace of the gateway, with the backends' wait events every 15 ms, divides one crash in three zones:

| Step | ms |
| --- | --- |
| Election, tail commit, start-up archive and postmaster, over several runs | 50 to 85 |
| Until the proxies' sessions arrive | 30 |
| The first backends start and connect to a page server | 35 |
| 504 sessions reopen, and inserts wait for the first relation extension | 45 |
| Until the full rate | About 60 |

I expected the pool to grow to its limit of 300 backends and to spend its CPU time on their starts. With a warm cache it stops
at 30; it passes 250 only with a cold one. Starting backends before the sessions arrive could save at most the 35 ms, and was not built.

## Changes

| Finding | Change | Gain by itself |
| --- | --- | --- |
| Reads need each parcel's latest scan, whose page is never hot. Page servers used 3 to 4 cores for seconds | The spare keeps the pages that the WAL initializes (`b3a4d11`) | One machine, 512 clients, one pair: normal 4.5 s after a freeze instead of 6.0. Three zones at 35,000/s, one pair: first 1.0 s after a crash instead of 2.0 |
| A new backend published its statistics after each of its first 20,000 transactions. Up to 26 of 62 backends waited for those locks | Not while sessions are queued (`51b3d79`) | Not measured |
| After a swap, the old agent discarded a warm spare and built another 3 s later | It keeps it (`1e6a006`) | Not measured |
| Prewarming's throttle counted a batch's pages after loading had cleared them, so it never waited. Spares loaded at up to 400 MB/s | The throttle works, only reused pages are listed, and spares load at 100 MB/s (`0684349`) | Not measured. The three together: first 1.5 s after a freeze instead of 2.5, one pair in three zones |
| Keeping spares first made a swap after a freeze much worse, with waits of 3.6 and 4.7 s. The spare had missed WAL that keepers had trimmed, stayed stuck, and discarded its pages at the start | Keepers read that WAL from object storage for it (`f9da94a`) | A test shows warm pages instead of none |

Detection stays at 0.4 s. Healthy machines paused for 0.1 to 0.2 s in these runs, so a shorter time would cause false swaps.

## A warm cache against prewarming

These are crashes in three zones with 504 clients. `--set shared_buffers=4GB --node-option agent.compute_memory=5GB` leaves the
spare no memory for pages, so the successor only prewarms.

| Successor | Rate | Longest wait, s | First normal window, s |
| --- | --- | --- | --- |
| Warm | 30,000/s | 0.34, 0.24, 0.19 | 1.5, 0.5, 1.0 |
| Prewarming | 30,000/s | 5.7 | Not within 25 |
| Prewarming | 20,000/s | 2.3, 1.4 | 8.5, 5.5 |
| Prewarming before these changes, alternating with the row above | 20,000/s | 1.9, 1.3 | 6.5, about 7 |

The warm cache wins by an order of magnitude. It costs a second and third copy of the buffers, and 0.3 to 0.7 cores for both spares at the peak.
The changes to prewarming make no difference to a cold start that two pairs can show.

## Results on one machine

Commit `6ebf364` at 75,000/s, with the two client counts in alternation. It also has a faster request path, whose share of the gain
was not measured. The first normal window was always followed by three more.

| Clients | Fault | Longest wait, s | Normal, s |
| --- | --- | --- | --- |
| 512 | Crash | 0.12, 0.10, 0.13 | 0.5, 0.5, 0.5 |
| | Planned swap | 0.12, 0.13, 0.11 | 0.5, 0.5, 0.5 |
| | Frozen machine | 0.52, 0.51, 0.53 | 1.5, 1.5, 1.5 |
| 128 | Crash | 0.19, 0.10, 0.10 | 1.0, 0.5, 0.5 |
| | Planned swap | 0.17, 0.11, 0.11 | 2.0, 0.5, 0.5 |
| | Frozen machine | 0.52, 0.48, 1.34 | 2.5, 2.0, 4.0 |

In the last run the outage was 1.25 s, which matches the keepers' silence timeout, so the standby apparently missed the freeze. The cause is
not known. A candidate is that the standby compares the log's position only once after each answered probe, so one failed or
changed reading leaves the detection to the keepers.

## Results in three zones

These machines saturated at 59,000/s with 512 clients and at 77,000/s with 1,400. Each run has a crash, a planned swap and a
frozen machine, 18 s apart. No client got an error.

| Load | Fault | Longest wait, s | First, s | Normal, s |
| --- | --- | --- | --- | --- |
| 30,000/s, 504 clients | Crash | 0.34, 0.24, 0.19 | 1.5, 0.5, 1.0 | 3.5, 4.5, 3.0 |
| | Planned swap | 0.30, 0.22, 0.19 | 1.0, 0.5, 0.5 | 1.0, 0.5, 0.5 |
| | Frozen machine | 0.67, 0.57, 0.53 | 2.0, 1.5, 1.5 | 2.0, 1.5, 1.5 |
| 38,500/s, 1,404 clients | Crash | 0.30, 0.25, 0.23 | 0.5, 0.5, 0.5 | Over 6, 4.5, 4.5 |
| | Planned swap | 0.30, 0.25, 0.27 | 1.0, 1.0, 1.0 | 3.5, 1.0, 1.0 |
| | Frozen machine | 0.74, 0.73, 0.57 | 2.0, 2.0, 1.5 | 6.0, 2.0, 1.5 |
| 30,000/s after 300 s instead of 30 s, one run | Crash | 0.45 | 3.0 | Over 6 |
| | Planned swap | 0.71 | 3.0 | 3.0 |
| | Frozen machine | 0.74 | 5.0 | Over 6 |

**A short warm-up flatters these figures.** After 300 s the scans exceed the 3 GB that a spare holds, and the successor has no file
cache, so more reads reach the page servers. A spare that also filled a file cache would be the next step.

**After a crash, stalls of 0.1 to 0.2 s follow every 2 s.** They make the crash miss its target. I first suspected the agent's saved
state, which has the same period. But a control without any fault, in which an unrelated process on the primary's machine freed
4 GB, gave the same stalls. These virtual machines have free page reporting, which returns freed memory to the hypervisor every 2 s.
On an idle machine the control showed nothing. A crash frees the old compute's buffers on the machine that runs its successor; the
other faults free them elsewhere. Moving a crashed primary to the other machine would avoid that, and was not tried.

## Long runs

| Run | Result |
| --- | --- |
| `failover.applications`: 100 planned swaps on a shared machine, twice | No error, and exact rows: 44,478 and 24,289 pgbench transactions, 6,413 and 3,692 mutations and jobs. The slowest mutation took 0.45 and 2.0 s; the second figure was not analyzed |
| 100 crashes and freezes of computes, gateways and agents at 5,000/s on a shared machine, twice | No error, so no `08007`; 329,693 and 207,992 writes, each stored once |
| 100 crashes and freezes at 10,000/s in three zones | The same, with 954,867 writes. The longest wait was 2.2 s |
