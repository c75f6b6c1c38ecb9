# Tenant health in `status` and the console

## Problem

A tenant's state came from its keepers and its compute alone. With object storage down and the log quota exhausted, or
without any page server or proxy, the console showed "Unavailable tenants 0". After all agents had been stopped for 25 s,
the only event said "ready after 197 ms", and the plots were empty, because agents held the samples in memory.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where the verdict goes | More values of `state` | Rejected: programs compare `state` with `running`, and a tenant can have several problems |
| | `health` and `problems` | Chosen. One function computes them for the CLI, the console and the outage events |
| Quota and upload errors | Fields of `LogState` | Rejected: votes and notifications carry that message |
| | A request that lists only busy logs | Chosen. A node that does not know it still counts as up |
| Who measures an outage | The agent that ends it | Rejected: it may just have started, and it never sees an outage of the proxies |
| | The browser | Rejected: no page is open during most outages |
| | Controllers, once a second | Chosen. The complete lists of logs are fetched only while a tenant appears unavailable |
| Replica lag | The replica's sample against the commit position | Rejected: the sample is up to 1 s old, so a current replica appears to lag by 1 s of WAL |
| | The replay position that keepers receive | Chosen |

The rejected options were not built, and the cost of the observation was not measured.

## Commit latency

A screenshot showed a commit p99 of 0.1 ms on a busy machine. Since pooled backends stopped waiting for the quorum, the
histogram had covered only the local part of a commit. One unflushed commit at a time is now timed until the proposer
publishes its flush, and the commits in between are counted with its latency. Counts stay exact. The latency errs on the high
side, because the timed commit is the oldest of its group. Each commit costs one shared atomic increment, which was not benchmarked.

## Limits

An outage's duration has a resolution of one second, and a controller that restarts forgets the outage in progress.
Suspended tenants are counted as unavailable but get no event: one outage of 3,000 tenants would displace a tenth of
the event log. The verdict is from the observer's position in the network; it sends no query through a proxy.
