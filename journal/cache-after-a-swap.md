# The cache after a swap

Target: write p99 within twice its normal value 5 s after a compute is lost at the peak. The first design missed it;
[the second pass](#the-second-pass) meets it after a crash, and misses it after a machine's loss. [Warm spares](#warm-spares) followed.
Figures are from `bench/failover/run` on an idle 32-core virtual machine unless marked.

## Problem

The first write is acknowledged 0.15 s after a crash, but the new primary has 128 new backends and no pages. The hot
set is about 130,000 pages, which uniform reads touch within seconds, each with a synchronous request. The load is an
open loop, so whatever is not served queues up, and a warm primary drains only 0.15 to 0.25 s of backlog per second.
Recovering within 5 s therefore allows about 1 s of backlog. The cold start builds 2 s.

## Options

| Option | Highest write p99 after a crash at 75,000/s | Steady cost |
| --- | --- | --- |
| Demand reads only | 2.27, 1.98, 2.65 s, still rising after 4 to 5 s | None |
| Prewarming from a list of hot pages (default) | 2.09, 1.93 s, level after 3 s; a third run had a backlog before the crash | One small transaction per 10 s |
| Warm standby | Not built; see below | A second cache, and 43 µs of replay per write (busy machine): 0.65 cores at the peak |

Prewarming stops the backlog's growth sooner, but its gain in the maximum is within the spread of the runs. It stays on
because it costs almost nothing. These runs did not record how many pages the workers loaded.

The upper bound of a warm standby was measured by terminating all backends of a primary that keeps its cache
(`reconnect`). Writes paused for 0.02 to 0.04 s, and in two of three runs an existing backlog kept shrinking through it.
With 0.15 s for the election, such a standby would be normal again after about 1 s (extrapolated). A warm standby then seemed the
only option that could meet the target, which proved wrong. It needs a replica that follows the primary's list of hot pages,
and a promotion into a new term without a restart, which the rule of one fresh postmaster per term does not allow today.

## Profile

Cores in use after a crash with prewarming, before huge pages and Unix sockets, when the peak was not yet held:

| Seconds after the crash | Total | PostgreSQL | Page server reads | Page faults, in any process |
| --- | --- | --- | --- | --- |
| Before | 19.7 | 10.5 | | 1.1 |
| 0 to 0.5 | 10.9 | 2.6 | 1.7 | 1.3 |
| 0.5 to 2 | 17.2 | 8.0 | 3.0 | 1.8 |
| 2 to 5 | 20.1 | 11.3 | 0.6 | 2.0 |

The machine is not out of CPU. 128 synchronous clients sustain 75,000/s only below 1.7 ms per transaction, and cold
catalog caches and up to four page misses in a row exceed that. Untried: more workers, and loading pages before the
election of a planned swap.

## Design of the list

Usage counts do not separate hot pages from append-only ones: three inserts and one failed attempt give a page of
`scan_event` nearly the count of a page of `parcel`. The list therefore takes every page that was used twice and orders
relations by size, and the workers slow down after 1.5 s. Workers connect to the database and lock each relation, because
a page loaded during a truncation could otherwise outlive it.

## A wrong measurement

The first client ran 8 threads in one process. It showed outages of 0.5 to 0.65 s, and 0.7 s of latency even for
`reconnect`: during SCRAM the threads spent 3.6 cores on one lock in OpenSSL. With 8 processes the outage is 0.15 s.

## The second pass

These runs are from 8-core virtual machines, with a quarter of the parcels and clients, at 21,000 transactions/s: 70 to 85% of
their saturation. The backlog drains at the difference, so the time to recover is the cold start's extra work divided by a small
number, and every cost counts several times.

| What the new primary waited for | Change |
| --- | --- |
| Page faults in shared memory, then the collapse of those pages into huge ones while backends used them | The spare allocates its buffers as huge pages while it waits, at up to 400 MB/s, if the agent's memory budget has room |
| Demand reads, at several times the CPU time of a batched page, because one worker per 8 cores prewarmed | A worker per 2 cores, each with two connections, and readahead that ends with its batch |
| Prewarming of `scan_event`, which is smaller than `parcel` at first and therefore came before it | An export lowers usage counts to 3. Pages that the next export finds in the same buffer with a higher count come first |
| New connections and catalog caches | Nothing: `reconnect` costs 0.12 to 0.14 s of backlog |

The first two changes alone gave no gain at 15,000/s (backlog 0.30 against 0.19 s, one pair): more workers loaded more useless
pages. With the third, and nothing else changed, two pairs gave 2.0 and 2.0 s against 4.5 and 6.5 s.

Three alternating rounds follow. "Before" lacks the other changes of the same day too, among them a faster PostgreSQL. Two runs
did not hold the rate before the crash, under 6 and 11% steal.

| Variant | Highest write p99, s | Normal again after, s |
| --- | --- | --- |
| Before | not held, 1.34, 0.57 | not held, over 12, 8.0 |
| Defaults | 0.41, 0.49, 0.67 | 1.5, 2.5, 4.0 |
| Without prewarming | not held, 0.44, 0.66 | not held, 6.0, over 12 |
| Without a spare | 1.12, 0.82, 0.97 | 6.0, 4.5, 4.5 |
| `reconnect`: the bound of a warm standby, without its election | 0.14, 0.14, 0.12 | 0.5, 1.0, 0.5 |

Prewarming does not lower the highest latency; it ends the demand reads that slow the drain. A warm standby would gain about 2 s
more, for a second cache and 0.65 cores of replay at all times, so it stays unbuilt.

For 0.8 s after a crash, page servers use 2.2 of the 8 cores: about 30 µs per hot page, whose records lie in many runs. After a
machine's loss the silence timeout alone builds 1.4 s of backlog, and the successor has no spare. A warm standby would not meet
the target there either, unless the machine had at least 40% more capacity than the load.

## Warm spares

The next targets were 1 s after a crash, 3 s after a machine's loss, and no wait above 0.2 s in a planned swap. Prewarming cannot
meet them: 130,000 pages at 30 µs are 4 CPU seconds on the page servers, all spent after clients return.

| Option | Outcome |
| --- | --- |
| Promote a replica | Rejected: 0.65 cores of replay, and every hook would have to change roles in a running server |
| Copy pages before a planned swap, and drop those that changed | Rejected: 11% of the hot set changes per second, and it does nothing for a crash |
| The spare postmaster applies committed WAL to its own buffers at the start gate | Chosen |

The page servers' native redo needs no PostgreSQL process, so a postmaster without children can run it on its shared buffers. A page
with any other record is evicted. The spare still gets a fresh data directory and one term, and it discards everything unless its
replay ends exactly at that term's start. A test compares each warm page with the page server's version byte for byte.

In one pair of runs at about 3,000 transactions/s on 19,000 pages, the new primary read 12,205 pages in its first 8,000 transactions
with a spare that had 2,766 warm pages, and 17,772 with prewarming alone. So few were warm because a page had to be used twice before
one export to count as reused in the next; once is now enough. **The effect on p99 at the peak was not measured in this comparison**,
because the machine was busy. [A later comparison](recovery-under-load.md#a-warm-cache-against-prewarming) measured it in three zones.

The spare's allocation of huge pages used half a core on slow machines. It now pauses four times as long as each step took.

### Detection

A shorter silence timeout would apply to every tenant, including those whose swap is expensive, and a starved proposer alone would
trigger it. Instead, the successor that holds a spare probes the primary's agent every 50 ms. It takes over if two probes of 150 ms
go unanswered and the log, which was growing by megabytes per second, stands still meanwhile. A frozen agent alone causes no swap.
A pause of the whole machine above about 0.4 s now does.
