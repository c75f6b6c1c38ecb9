# One tenant of 100 GB

## Question
Does a tenant that grows to 100 GB of incompressible rows, and splits by itself on the way, keep every row through a swap, a lost page server disk, a branch and a restore? And do its costs per page, per WAL byte and per swap stay within 1.5 times those at 10 GB?

## Answer
**Every row of the tenant was right at both sizes,** after the swaps, the lost disk and the restore, and no acknowledged write was missing. At 10 GB, the branch's rows were right too, and `pg_amcheck --heapallindexed` passed.
At 100 GB the run is incomplete: the branch had the right count of writes, but was deleted before its rows were verified, to free the caches. `pg_amcheck` passed on every table and index in 469 s, but `--heapallindexed` was not completed for the large table.

Costs per WAL byte and per scanned page stayed within 1.5 times. **A swap took 4 times as long, and a page under the parcel load cost 1.9 times as much.**

## Method
`storage.large_tenant` ran once per size on 47 virtual machines: 18 page servers (3 cores, 12 GB, `cache_size=16GB`), 24 MinIO servers (2 cores), three keepers, and two agents, one of them with the proxy and the clients.
Round trips took about 2 ms, through tunnels that use the machines' cores. Shards split above 3.3 GB, retention was a minute, the compute cached 2% of the data, and the parcel load offered 5,000 transactions/s from 64 clients.
Both runs used the same build: e4998720 with the first fix below.

The two runs are not fully alike:

- At 100 GB, the clients' machine lost 40 to 60% of its CPU time to its host, and some page servers up to 35%. Steal was not sampled at 10 GB. [The comparison in three zones](three-zone-run.md) ran on seven further machines meanwhile, and may have shared their hosts. During the load the primary was swapped off that machine, and one such page server was drained.
- The 100 GB tenant began with 8 shards to save time. It split by itself to 16 and 32; the 10 GB tenant from 1 to 2 and 4.
- A page server's 10.6 GB were near the size of its memory, so many block reads were not disk reads.
- At 100 GB, the row verification includes five minutes in which the tenant was cold, and the branch was read too.
- At 100 GB, `pg_amcheck` checked the large table in 16 block ranges at once. Its two B-trees took the longest, and were loaded with `pg_prewarm` near the end.

Before the runs, six kinds of damage were planted with SQL in a small copy: a flipped payload bit, a changed address, a missing parcel, a missing event, a lost later event and a wrong later payload. The row verification reported each.

## Results

| | 10 GB | 100 GB | Ratio |
| --- | --- | --- | --- |
| Load, MB/s of WAL | 59 | 67 | |
| Per WAL byte, with the splits: ns of all page servers' CPU time | 43 | 52 | 1.2 |
| Bytes compacted; uploaded | 1.27; 1.97 | 1.27; 2.05 | 1.0 |
| Per page of `VACUUM`: µs; blocks | 72; 1.7 | 52; 1.3 | 0.7; 0.8 |
| Per page of the row verification: µs; blocks | 84; 1.9 | 99; 2.0 | 1.2; 1.0 |
| Per page of the parcel load: µs, with ingest and compaction; blocks | 226; 1.6 | 420; 1.7 | **1.9**; 1.0 |
| Parcel load served, transactions/s | 5,000 | **2,700** | |
| Its write latency, p50; p99 | 6.6 ms; 0.9 s | Queued for up to 57 s | |
| Four planned swaps under it, s | 0.25 to 0.33 | 0.59 to 1.94 | **4.0** |
| Shard 0's owner loses its disk; no write failed | 3.4 GB in 73 s | 10.2 GB in 157 s | |
| Branch; restore, s | 4.5; 15 | 12; 78 | |
| Both page server copies, GB | 18.3 | 180 | |
| Bucket at the phases' ends, GB: largest; after the retention | 32; 9.5 | 205; 94 | |

At 100 GB, the fifths of the load without a split cost 40 to 43 ns and uploaded 1.1 to 1.4 bytes per WAL byte, and the log was read 2.0 to 2.2 times. Those with a split cost 61 and 75 ns, and 2.6 and 3.9 bytes. A page server had 0.6 GB of resident memory.

Nothing was tried against the three bold figures, and their cause was not isolated. The candidates are steal, a saturated primary, and the fixed cost of 64 instead of 8 attached shard copies, divided by fewer pages.

## What the runs found

| Finding | State |
| --- | --- |
| The first attempt, on smaller machines, failed at 6 GB: [a split behind an upload backlog blocked reads](bugs/split-under-bulk-load-blocks-reads.md) | Fixed before both runs |
| Balancing moved one shard of a tenant at a time, every 13 to 21 s. At 10 GB, four shards were still on three servers 90 s after their split | Fixed afterwards: four move at once. Tested, but not timed at size |
| A branch or a restore gets newly selected page servers. They download the whole tenant again, although others have its files, and the tenant is slow meanwhile | **Open.** Each shard should start on the live page servers of its source |
| Warming skips what does not fit, and continues only at the next manifest. After the restore, which found the caches full, the idle tenant was scanned at 11 MB/s. Once the branch was deleted and the tenant flushed, it was 170 to 240 MB/s | [Fixed](bugs/warming-stops-after-a-full-cache.md) afterwards |
| Owners and followers read the log from different distributors. Three times, 8 to 14 owners were exchanged within ten seconds for lagging, presumably behind one slow distributor. Balancing then exchanged some back, and each exchange cancels a compaction step | **Open** |
| A page server reads archived WAL one object at a time, with a listing before each. That gave 12 MB/s from an overloaded MinIO | **Open** |

## Disks of 1.5 times the data

375 TB of SSD for 200 TB hold 1.5 copies. A full cache used to evict an owner's and a follower's ranges alike. It now evicts a follower's unread ranges first.
These are three alternating runs at 1 GB on four cores of a busy machine, with four page servers and `cache_size=375MB`:

| GETs per page, with background downloads | Before | After |
| --- | --- | --- |
| `VACUUM` after the load | 0.028, 0.017, 0.033 | 0.002, 0.010, 0.000 |
| Parcel load | 0.20, 0.16, 0.37 | 0.047, 0.049, 0.026 |
| After a lost disk; scan after a restore (one run) | 0.17; 0.08 | 0.20; 0.11 |

The cost is a follower that has less when it becomes the owner.

## Changes that were not made

- **Seals four times as often below 64 shards,** to cut the replay after a restart of both page servers from 512 to 128 MiB at 16 shards. In `pageserver_compaction_bench`, 1 and 2 TB then need 15.0 instead of 6.7 PUTs/s and
  upload 355 instead of 316 MB/s, always. That saves about 3 s after a double failure, and nothing from 64 shards on.
- **Shedding a parent's pages only when no further split is due.** The next split follows after 32 s, so at the default shard size it would save 32 s of a compaction that takes many minutes.
