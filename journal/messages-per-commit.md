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
