# Isolation between tenants

The target: beside a bulk load, a small tenant's p99 stays within twice its undisturbed value.

## The keeper's batches

All logs share one journal, and a writer may have 16 MiB in flight. A small commit waited for the batch being written
and then for its own, and both could hold that whole window.

| Option | Verdict |
| --- | --- |
| The keeper advertises a smaller window | Not built. A window divided by the round trip limits the rate, 256 kB in 3 ms to 85 MB/s, which the busiest tenant needs after every stall. It also trusts the compute |
| A journal per tenant, or a second one for bulk writes | Not built: more syncs on the same disk, and two orders to replay |
| The keeper defers a log's appends while it has 256 kB unsynced and another log has written within 10 s | Chosen. The limit is per sync, not per round trip, and a deferred append equals a delayed one, so the protocol is unchanged |

Frames had to shrink from 512 to 128 kB, since a frame is atomic. Heartbeats bypass the queue, or a slow disk would look
like a silent keeper; they must then not report the queue as a gap.

`performance-0.1.0.md` has the ratios with and without the share. The two settings ran on different machines, and the
undisturbed p99 itself varies by a factor of two or more, so only the direction is certain. The share costs the bulk
load a quarter to a half of its rate while other tenants write.

On other machines, and with a later build whose bulk load ran at 121 to 158 MB/s instead of 73 to 97, the ratio was 2.0 to 6.7
instead of 1.5 to 2.0. A share of 32 kB slowed the load to 65 to 100 MB/s and gave no clear result. The likely cause is the
network's tunnel, which the bulk load fills; that was not verified. Untried: lowering a bulk writer's rate while the other
tenants' commits are slow.

## Memory of a compute

A control group per compute is the exact tool, but needs a delegated hierarchy, which containers and ordinary users
lack. `RLIMIT_DATA` limits one backend and not their sum. The agent instead adds up `RssAnon` twice a second, only
while the machine's total exceeds the limit, and terminates the largest backends. A query can overshoot by what it
allocates in half a second. Control groups came [later](noisy-neighbors.md).

## Memory of small computes

The proposer's ring wrapped through all of its 32 MiB, so every long-lived primary touched them. It now restarts at its
beginning whenever all keepers have everything. A whole small compute then takes 22 MB.

## Unknown tenant names

`CatalogCache::refresh` asked etcd for the records above a revision, but etcd reads every record to filter them. Each
catalog write now also touches one key, whose revision a refresh compares with its watch. Together with single-record
reads in the CLI, `tenant create` at 3,000 tenants went from 239 to 60 ms.
