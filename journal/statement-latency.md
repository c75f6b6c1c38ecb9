# Where a statement's time goes

**Problem.** With 128 clients, transactions of several statements ran at 0.67 to 0.74 times the peer's rate
[with 13 of 32 cores idle](page-stamps.md). The suspects were the gateway's thread, the relay threads and the term check.
**The target of 1.2 times the peer is still missed.** This is the profile. Only the [balancing of relay threads](relay-balancing.md) has changed since.

## Method

A temporary build of d5f379a0 took eight timestamps per request on a quiet virtual machine with 32 AMD EPYC cores. Each figure is from
three runs, with one sample of at most 1 s per variant, in a fixed order under one continuous load. They locate costs, and are too short
for a speed claim. Without timestamps, three runs of 3 s gave 13,550 (13,320–14,720) transfers/s, and the peer 17,030 (16,060–18,090)
with up to 2.3 cores of steal. That is 81,000 against 102,000 statements/s.

## Stages

These are the medians of the mean µs per request. With *separate CPUs*, `sched_setaffinity` gave the gateway 1 CPU, the proxy 8,
the client 6, the keepers 3, the proposer and page servers 2, and the backends 12.

| Stage | Transfers, 16 clients | 128, gateway on its own CPU | 128, separate CPUs | Parcels, 512, first sample | 512, separate CPUs |
| --- | --- | --- | --- | --- | --- |
| From the reply until the relay thread has read the next request | 124 | 336 | 230 | 1,880 | 1,472 |
| Link to the gateway | 54 | 128 | 137 | 465 | 177 |
| The backend's wake-up; for parcels, the run queue | 82 | 177 | 169 | 1,557 | 296 |
| Execution | 53 | 120 | 81 | 184 | 63 |
| Until the gateway reads the reply | 29 | 85 | 95 | 121 | 92 |
| Link to the relay thread | 75 | 221 | 194 | 1,515 | 275 |
| Held for the term check alone | 13 | 35 | 40 | 341 | 339 |
| Instead, for a reply that needs a flush | 708 | 864 | 1,136 | 2,828 | 4,116 |
| Until the reply is written | 48 | 90 | 75 | 1,596 | 221 |

**The guess of one serial bottleneck was wrong.** No stage of a transfer's statement dominates, and the term check is 3% of it.
Each hop takes two to three times as long with 128 clients as with 16.

## CPU placement

| Thousands of requests/s, in the order of the samples | Transfers, 128 clients | Transfers, 16 | Parcels with the stable plan, 512 |
| --- | --- | --- | --- |
| Unchanged, 4 s after pgbench's start | Output lost | 28, 26, 27 | 64, 72, 61 |
| A `SCHED_IDLE` loop keeps every CPU from halting | Output lost | 12, 11, 10 | 71, 63, 57 |
| The gateway on its own CPU | 99, 100, 75 | 28, 28, 27 | 113, 132, 114 |
| Separate CPUs | 107, 108, 86 | 26, 28, 24 | 119, 124, 133 |
| The same, and each backend and relay thread bound to one CPU | 114, 99, 90 | 28, 28, 26 | 120, 114, 125 |
| Unchanged, after about 10 s | 84, 85, 70 | 27, 26, 26 | 129, 132, 130 |

- **With 128 clients, transfers gain 7 to 18% when the gateway has its own CPU, and 23 to 27% with separate CPUs.** The likely cause
  is that the kernel places a woken backend or client on its waker's CPU, where it delays a thread that serves every session. The peer
  was not measured with affinities.
- Even separate CPUs only equal the peer. Backends then use 8.6 cores and wait for 13; the peer's use 10.9 and wait for 11.
- **Parcels start at half their later rate.** The proxy then uses 2 cores, and the stages that wait for a relay thread take over 1.5 ms each.
  The balancer moves sessions only every 400 ms. Connecting 512 clients takes an unmeasured part of those 4 s. A warm-up of 3 s is too short.
- The idle loops were meant to bound the cost of waking a halted CPU. They more than halved the rate of 16 clients, probably
  because polling threads yield to them, so they bound nothing.

## Not built

| Option | Estimate | State |
| --- | --- | --- |
| Keep woken backends off the gateway's CPU | At most the 7 to 18% above, whose affinities also moved every other process | Written, never measured, and so left out. A polling gateway publishes `sched_getcpu()` at most every 50 ms, and each backend removes that CPU from its affinity before it sleeps. That binds nothing, and affects only tenants above 30,000 requests/s |
| Answer `BEGIN` in the gateway | About 5% of a transfer: three stages of one statement in six | Not tried. The replay needs the gateway's time for `now()`, must be fatal if it fails, and must be known to drains and cancel requests |
| Several gateway threads | Below 30%, which is the share of the three stages that wait for the gateway or its wake-ups | Not tried. One thread has an extrapolated limit of 270,000 requests/s, twice the highest measured rate |
| A limit on open transactions | Backends need about a quarter less CPU time with 16 than with 128 | Not tried. CPUs are idle in this profile |
| `wal_buffers` and the ingest window in seconds of WAL | None | Not tried |
| One process for the gateway and the proposer of a quiet tenant | Its commit costs the gateway 380 µs and the proposer 410 | Not tried. The target of less CPU time than the peer was missed at 1.3 times, and was not measured again |
| Resume points with every chunk, instead of the proxy's inferences | No speed | Only commit records [say how a request continues](bugs/lost-commit-reply-gives-unknown-outcome.md). `ClientSession` still infers the rest from command tags and SQL prefixes |
