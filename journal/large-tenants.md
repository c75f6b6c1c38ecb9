# Large tenants: the run at size and the simulation

## Problem

No cluster had held more than a few GB of real rows. The earlier benchmark's 256 GiB were nearly empty pages on one page server, without load.

[The run at size](run-at-size.md) has the figures at 10 and 100 GB.

## The benchmark at 1 GB

One run of `./baton bench storage.large_tenant --seconds 10` with MinIO 2025-01-20 and `pageserver.deletion_delay=5s`. All nodes shared four cores of a busy
machine with a second run, so counts are reliable and times are not. The data fitted the page servers' memory. Every row was right, and `pg_amcheck` passed.

| Phase | Result |
| --- | --- |
| Load | 50 to 64 MB/s of WAL. Per WAL byte: 11 to 13 ns of both page servers' CPU time, 0.12 compacted and 0.96 uploaded bytes |
| Three splits, to 8 shards | Done 86 s after the load. The bucket grew from 1.9 to 5.5 GB |
| Four swaps under load | 0.19 to 0.31 s |
| Shard 0's owner loses its disk | 0.7 GB downloaded again within 6.5 s; no write failed |
| Branch; restore | 1.0 s; 1.6 s |
| Scan of every row | 14 µs and 1.4 block reads per page |

- **Each doubling rewrites the tenant**, and the replaced layers stay for the retention period. A tenant that grows steadily pays up to twice its final size.
  This one was loaded before its first size measurement, and paid three times.
- **Children spread slowly.** Balancing was still moving shards 14 s after the last split, and the log was then read 6 times instead of twice.
  The figures of the steady load include those moves.
- A first p99 of 400 to 700 ms in every phase looked like a storage stall. The latencies included the clients' connection setup, which is now excluded.

## 23 TB in simulation

`pageserver_compaction_bench` runs the real compaction policy and manifest edits on modeled layer sizes: uniform updates at 40 MB/s, no compression, and
jobs that take no time. It omits WAL objects, history, heat maps, the commits of partial jobs, and base runs that reads cause.

| Tenant | Shards | Most runs; layers per shard | Whole manifest | PUTs/s | Manifests, kB/s | Layers, MB/s | Base run every |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 67 GB | 1 | 19; 1,253 | 192 kB | 6.4 | 26 | 298 | 0.1 h |
| 1 TB | 8 | 21; 2,332 | 357 kB | 6.7 | 40 | 316 | 1.7 h |
| 23 TB | 256 | 25; 1,690 | 262 kB | 47 | 544 | 350 | 40 h |

Metadata is no limit. Uniform updates upload 7.5 to 8.7 times the WAL, of which base runs are 4. The shards of such a tenant reach their base runs at
the same time, and only each node's `compaction_threads` spreads that work.

## Limits that remain

| Limit | Evidence | Why it stays |
| --- | --- | --- |
| After both page servers restart, a swap replays up to 512 MiB | 16 shards, both servers and the primary killed: the first write took 4.7 s after 416 MiB of wide rows, and 4.2 s after 311 MiB of narrow ones. One run each on a busy machine | A seal every 32 MiB would cost 256 shards 600 PUTs/s at 40 MB/s, by arithmetic. So shards seal that often only while their follower lags. [A middle course](run-at-size.md#changes-that-were-not-made) was modeled and rejected |
| A page server that was down during an object storage outage replays all that it missed | A known issue's test | Only a copy of the other server's local runs could skip that WAL, and in that test the other server is dead. Not built |
| Every shard stores every size change | 40 bytes per new page and shard | Each shard judges a page's existence by the size at the read's LSN, and can seal or branch at any record. Thinning changes both rules. Not built |
| A dead server's replacement is listed before it is warm | From the code | It joins as the follower while the warm survivor is the owner. Each shard selects its own replacement; that was not measured |
| Shard 0 serves all reads of sizes, map forks and SLRUs | Not measured | |
