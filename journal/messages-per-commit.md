# Messages per commit

**Problem.** 200 small tenants committed no more than 200 replicated PostgreSQL clusters, although their keepers synced 19
times less often. `bench/fleet/machine_cost.py` showed that both systems sent about 12 packets per commit between the three
servers. The network is a tunnel whose round trip grows with the packet rate, so closed-loop throughput followed the packets.

A lightly loaded tenant batches nothing by itself. Each commit cost:

| Messages | Per commit | Now |
| --- | --- | --- |
| Appends and acknowledgements | 6 | 4, and 2 per 100 ms |
| Commit notices and their answers | 6 | None, unless a reader waits |
| Two page servers' reads, every 10 ms | 4 | 4 per 100 ms, in packets that all quiet shards share |
| Pings and pongs | Up to 4, shared by few requests | One round per 4 ms and relay thread |

| 200 tenants, one client each, three servers of 8 cores | Commits/s | Servers' packets per commit |
| --- | --- | --- |
| Before (one run) | 7,900 | 11.4 |
| Lazy notices, quiet shards and paced pings (two runs) | 11,600, 11,900 | 5.3, 6.2 |
| The same, in alternation with the next row (six runs) | 9,600 to 12,800, mean 11,300 | 6.1 |
| And the deferred third copy (six runs) | 11,400 to 13,300, mean 12,500 | 4.4 |

Against the peer the result is 1.3 to 1.4 times, not 2. The earlier comparison also favored Baton, whose idle computes kept
sending 4,000 packets a second from each server during the peer's runs; the peer gained about a tenth or more once they were suspended.

The first three changes were measured only together. The proxy's share is visible on its own machine, where packets per commit
fell from 2.0 to 1.4.

## Commit notices

Keepers need the commit position only to serve readers. The untried idea was to let a keeper report its waiting readers, but a
page server's long poll is always waiting. The compute knows better: it is the one that asks the page server. So a page request
makes notices prompt for 200 to 400 ms, and so does a replica. A branch or a flush right after a commit can take 100 ms longer.

## The deferred third copy

A commit needs two of three keepers. `DeferralPolicy` lets the third get its WAL with the heartbeat. The commit then waits for
two particular keepers instead of the faster two, so three rules bound the cost.

- A commit that takes 1.5 times the recent maximum goes to all, and the keepers that complete it are the new quorum.
- The heartbeat's WAL leaves along with an uncommitted append where it can, so the keepers compete ten times a second.
- It applies only below 1 MB/s, and on keepers with `crowded_logs` writers. A busy tenant's appends carry many commits already,
  and on a quiet keeper packets are free.

p99 was 26 to 43 ms without it and 27 to 34 ms with it. An acknowledged commit has two copies instead of three for up to 100 ms,
which P1 allows. Simulating it exposed an older bug: a keeper that left the configuration and returned on one connection never
counted again.

**Removed after 0.1.0.** With two copies, one damaged journal tail leaves a single copy of an acknowledged commit, and the tenant
must wait for that particular keeper. The policy made this lagging third keeper the normal case, to save a quarter of a slow
tenant's messages. It also conflicts with keepers that report to proxies: the fastest quorum is a different one in each zone.

## Not built

| Option | Reason |
| --- | --- |
| A commit's own quorum replaces the ping | The proxy would have to trust the compute to tell which replies follow a commit. Pacing removes most pings without touching the protocol |
| One relay per machine for all tenants' appends | It would share packets, but adds two wake-ups to each commit and a process that all of a machine's tenants depend on |
| Unix sockets or no TLS to a node on the same machine | A compute could take the socket name of a stopped keeper, and receive the cluster's credential |

The profile that remains is flat: of a server's busy time, backends take 40%, proposers 22%, the keeper 12%, and the tunnel
most of the rest.

## After 0.1.0: gateways, and every commit on all keepers

With a gateway in each compute and without the deferred copy, one client per tenant committed a fifth less than in 0.1.0.
`fleet.throughput` measured the steps below: 200 tenants on three servers of 8 cores, with clients and proxies on three further
machines, TLS on every connection, no control groups, and runs of 6 to 25 s. Runs of one build differ by up to 18%, and the steps were not
alternated, so the counts are more reliable than the rates.

| One client per tenant | Commits/s | Per commit: servers' packets | Context switches | CPU ms: all, proposer, gateway |
| --- | --- | --- | --- | --- |
| Before (one run) | 9,900 | 7.4 | 28 | 1.69, 0.33, 0.29 |
| Deferred acknowledgements (`a186041`, one run) | 10,300 | 6.5 | 23 | 1.52, 0.20, 0.31 |
| A later flush report from the gateway (`436b3d0`, seven runs) | 10,200 to 12,300 | 6.1 | 18 | 1.37, 0.20, 0.19 |
| Forwarding (`1bde6ce`, two runs) | 11,400, 12,900 | 3.6 | 18 | 1.25, 0.15, 0.18 |
| Fewer heartbeats and page server reads (`083e662`, three runs) | 10,700 to 12,900 | 3.2 | 17 | 1.22, 0.16, 0.19 |

| Three alternating rounds of 20 s | 1 client: commits/s | 4 clients: commits/s | 1 client: packets, CPU ms |
| --- | --- | --- | --- |
| All of the above | 11,018, 11,689, 13,071 | 21,733, 21,424, 21,453 | 3.2, 1.24 |
| 0.1.0, which sends a commit to two keepers | 11,328, 12,680, 11,246 | 20,414, 22,189, 20,446 | 4.6, 1.29 |
| Peer | 8,242, 8,315, 8,366 | 13,155, 13,305, 13,894 | 11.0, 2.37 |

The regression is gone on three servers; the series on one agent was not repeated. **The target of twice the peer is missed: 1.4 and 1.6 times.**

**Deferred acknowledgements** saved wake-ups, but few packets, which was not expected. Linux sends a bare TCP acknowledgement for
at least every second small segment, so 1.4 of the keepers' 1.9 packets per commit carried nothing. Only a shared connection removes those.

**Forwarding** gets one without a new process: the keepers are already connected to each other. A relay in the agent was rejected,
because a primary must keep serving while its agent is frozen. The proposer's own connections remain the reliable path, so a copy
needs no retransmission or order. The costs:

- Forwarded WAL crosses zones twice, because the proposer repeats it. It is limited to tenants with less than 32 kB in flight.
- A commit takes one more hop within the zone. On an unloaded fleet with separate keeper machines that is a pure loss, which was not measured.
- A writer times 6 commits a second instead of nearly all, so its congestion verdicts are slower.
- A backend that waits for WAL with a deferred acknowledgement needs a new round trip.

All of this therefore applies only on a keeper with eight active logs. Most tests have fewer, so a build with a threshold of one
ran the history checker for 150 s with 27 faults, and 82 tests of commits, outcomes, swaps and branches. All passed.

### Roofline, and why the rate did not follow the packets

Of 1.27 ms per commit, backends take 0.36, the tunnel 0.28, gateways 0.19, proposers 0.16, keepers 0.15, and agents and page servers 0.07.
The backend alone would allow 66,000 commits/s on 24 cores, and the whole cost 19,000. The peer's 2.37 ms allow 10,100, and it reaches 82% of that.

Baton leaves 35% of the cores idle. Sampled every millisecond, a server's runnable processes swing between 2 and 90, or 230 with
four clients: requests travel in bursts. During a burst the keeper's event loop and the tunnel's thread wait for a core. They run
0.5 of the time and wait 0.4 and 0.2, so each is in effect saturated, and releases the next burst.

| Attempt, set from outside; one run each | Commits/s, relative |
| --- | --- |
| 1 or 2.5 ms between a proxy's rounds of pings; 2.5 ms between journal writes | 0.95 to 0.99 |
| Keepers at nice -10, or with a short time slice | 0.91 to 1.09 |
| Backends in `SCHED_IDLE` | 1.02, 1.16 |
| Computes in `SCHED_BATCH` | 0.92, 0.92 |
| All processes of the computes in `SCHED_IDLE` | 1.16, 1.26, with a fifth fewer context switches |

The last one is no default, because any other process could then starve a proposer. One process for the gateway and the proposer is untried; it
would save one of a commit's four wake-ups in the compute.
