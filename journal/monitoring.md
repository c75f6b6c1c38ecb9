# Metrics, events and the console

## Problem

An operator needs commit latency, every lag and the cause of each swap, for 3,000 tenants of which most are
suspended. The numbers arise in PostgreSQL's backends, on the commit path, and a swap must not wait for anything
that records it. The options below were compared by reasoning unless a figure is given.

## Statistics of a compute

| Option | Verdict |
| --- | --- |
| A file that the compute maps and the agent reads | The first plan. Dropped: after writeback, the next store to the page faults into the file system, on the commit path. A superuser could also replace the file |
| An SQL function | Needs catalog pages, so it can wait for a page server, and existing tenants' extension lacks it |
| Timing in the proxy | Sees whole requests, not commits, and the relay loop is the hottest code |
| A read-only parameter with a show hook | Chosen. `SHOW baton.statistics` needs no page, and uses the agent's probe connection once a second |

A transaction costs three atomic additions, and one that writes costs two more and two clock reads. The counters
have 64 stripes, so backends rarely share a cache line. Commit latency runs from the pre-commit callback to the
commit callback, which leaves the flush path untouched.

## Series per tenant

Gauges in the registry would need a timer per tenant and removal at suspension. Instead each role builds a snapshot
when it is scraped, from the tenants that are active then. Without a scraper that costs nothing.

## Events

| Option | Verdict |
| --- | --- |
| etcd | Swaps continue while etcd is down, which is when their causes matter most |
| The tenant's log | Unavailable without a quorum, and on the swap path |
| Only the recording node | The agent that knows why a term ended is the node most likely to be lost |
| Memory first, files and the controllers' copies within a second | Chosen |

A node's event times strictly increase, so `(node, time)` is both the identity and the controller's cursor, and
survives a restart of either side without further state.

## Access

Loopback listeners need no token, so that the address that `baton up` prints opens at once. A request must still
name a loopback host, which defeats DNS rebinding. Programs of a tenant's superuser reach loopback too;
`http_requires_token` closes that on a machine with an agent, and deployed nodes listen off loopback anyway.

## The console

The page has no build step and no library. Searching filters the whole list in memory and renders 50 rows.
An overview lists every log of every keeper on that keeper's event loop, so it is shared by all open pages, and a
tenant's page asks only its own nodes. It skips the page servers of a suspended tenant, because the status request
attaches the shard.

Measured with 3,000 suspended tenants on three keepers, on 32 cores at a load average of about 150: an overview is
679 kB and takes 170 to 280 ms, the first page appears after 1.2 s, and a tenant's document takes 4 ms. In the browser
a refresh takes 22 ms and a search 11 ms. A keeper's `/metrics` has 99 lines and takes 2 ms. The effect of an open
overview on commit latency is unmeasured.

The first version showed a lag for computes. The screenshot had the primary 25 kB *behind* its keepers, because its
sample is up to a second old; computes now show only their position.
