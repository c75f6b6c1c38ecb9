# The page path against its targets

Unless a row says otherwise, figures are single runs with all processes on four cores of a shared machine, at load averages of 30 to 270.
Counts are reliable; rates and times only within a factor of two. "Plain" is stock PostgreSQL on its local disk in the same run. The benchmarks keep
layers and plain's tables out of the kernel's page cache by evicting them five times a second, not by a memory limit. Commands follow `./baton bench storage.`.

| Target | 0.1.0 | Now | Method |
| --- | --- | --- | --- |
| Skewed OLTP at twice the replicated peer | 0.84 times | See [docs/performance.md](../docs/performance.md) | |
| Uniform point reads without a file cache at 0.8 times plain | 0.22 | **Missed:** 0.31. 10,566 and 10,877 a second against 33,002 to 34,875 | `page_reads --plain --data-mb 512 --seconds 8 --phases read read read`; Baton's third phase was cut off |
| 2 block reads per page after updates | 7 | **Partly:** 1.01 after a load, up to 6.6 during batch updates, 2.5 and then 1.9 in the next 30 s of reads, 2.5 under point updates | `page_reads --data-mb 384 --seconds 15 --phases batch batch batch read read update`, with `memtable_size=4MB` and `cache_size=576MB` |
| Disk space of 1.5 times the data | 4.5 | **Not shown for 30 minutes at 40 MB/s.** For 45 s at 7 MB/s, a cache of 1.5 times the table's size needed at most 0.03 GETs per page | The same run |
| Each access path at twice plain's time, 1 ms away | Up to 18 | Met here: 0.2 to 0.7 for all twelve. Plain's disk was slow, and against its faster run the GiST scans are at 1.9 and 1.6 | `access_paths --repeats 5`, medians |
| Keeper egress of 3 times the WAL with 64 shards | 128 | 2.0; 80 MB/s were not held | [wal-distribution.md](wal-distribution.md) |
| A cache of 10%, 20 ms from object storage: 22,000 pages/s, p99 below 60 ms | 2,200 | **Missed:** 3,500 to 5,300 pages/s when saturated, with up to two cores busy; p99 of 270 ms at 2,000 a second | `cold_clients --from-disk --tenants 8 --rates 0 0 2000 --object-latency-ms 20`, with `cache_size=12MB` |
| Reads during both drains at 0.8 times | 0.05 | **Not shown:** 0.74 in the 4 s of the drains, 0.47 in the worst second, 1.2 afterwards. The seconds before ranged from 0.7 to 1.3 | `drains --data-mb 256 --seconds 40 --clients 16` |
| 300 cold computes from disk: every p99 normal within 10 s | Never run | **Not shown.** With 40 tenants at the same rate each, the worst p99 was 8 ms in the first 10 s and 30 ms in the next | `cold_clients --from-disk --tenants 40 --rates 4444 4444` |

Ingest with sealing takes 153 to 173 MB of small records per CPU second, and 386 to 497 MB of wide rows (`pageserver_ingest_bench`, four rounds).
[Earlier runs](page-store-ingest.md) had 120 to 212 and 605 to 760, on other machines or loads, so they show neither a gain nor a loss.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Blocks end between pages. Blocks per page of a loaded table | 1.70 | 1.01 |
| kB from the disk per page | 30 | 10 |
| GETs per page with a cache of 10% | 1.16 | 0.64 |
| Size of the layers, MB | 331 | 329 |
| That, a cached signing key, small libcurl buffers and 512 idle connections. µs of CPU time per page with that cache | 580 | 358 |
| The same per GET | 500 | 560 |
| [GiST scans](access-path-prefetch.md#the-rows-of-a-gist-scan) prefetch the rows of their next leaves. Demand reads | 211 | 16 |
| ms | 691 | 394 |

A block used to end at the first entry past 8,000 bytes. A page that insertions have filled is about that many bytes of records, so most lay in two blocks,
and a read learned of the second only from the first. Requesting the next block in advance would double the reads of images, which also end with their block.
Existing layers keep their blocks until a compaction rewrites them.

The three changes to requests were not measured by themselves. The CPU time per GET includes the pages served from the cache, so it cannot show their gain.
In the profiles, which have fewer GETs per page afterwards, the download threads' time in libcrypto fell from 0.71 to 0.61 times their time in libcurl, and in the allocator from 0.62 to 0.42.

## What was tried for each miss, and the limit

- **Point reads.** Only the block boundaries. The four cores are saturated, and a page costs the page server 100 µs, about as much as plain's whole query.
  Of that, 41% was in the kernel and 10% in TLS before the change. Baton's query also passes the proxy and the term check. No tuning of the page server alone reaches 0.8 on shared cores.
- **Blocks under updates.** Nothing new. A batch counts as one page in the trigger of a base run, because its pages share their disk reads: 6.6 blocks per page read only 28 kB.
  [Fewer blocks](page-store-reads.md) cost uploads, which were already 3.5 times the WAL in this run.
- **Disk space.** Nothing new. Replaced files stay for 30 s while there is room, so only a limited cache shows the need. With the default `memtable_size`, one step of a base run is as large
  as this table, and the same run made up to 0.4 GETs per page.
- **A small cache.** The changes above. A GET takes a thread and 400 µs of CPU time, of which half is the request, and the profile is flat. 512 threads allow 25,000 GETs a second at 20 ms,
  which would take ten cores. The next step would be an HTTP client on the serving threads; it was not tried. A burst also opens up to 512 TLS connections, which halves the rate of its first seconds.
- **Drains.** Nothing new. The effect is within the noise of this machine.
- **300 computes.** Two runs with 300 tenants on four cores ended when the page server reset a connection of the load generator. It logged nothing. The likely cause, which is not confirmed, is
  the timeout of 10 s for a handshake on saturated cores. All tenants of this benchmark share the same layers, so it understates the disk reads.

## Wrong guesses

- The checksum that is computed twice per block looked wasteful. Both computations together are 1.7% of the page server's CPU time, so it stays.
- A profile had a third of the CPU time in TLS handshakes, and hedged requests were blamed. A limit of 50 hedged requests a second gave 4,636 and 4,585 pages/s against 4,813 and 5,276 in
  alternating runs, and was removed. The profile had been taken while the download threads opened their first connections; a later one has no handshakes among its large entries.
