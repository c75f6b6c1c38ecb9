# A file cache that uses the local disk

**Problem.** The automatic cache stopped at 8 times `shared_buffers`, the first tenant to grow kept the disk, and a successor regained its cache one miss at a time.
The options below were compared by reasoning. No change here has been timed by itself on today's code.

## Size and shares

The limit is now 32 times `shared_buffers`, where the index takes a fifth of their memory.

| Option | Verdict |
| --- | --- |
| The agent assigns shares | Needs each tenant's demand, and a protocol |
| Equal shares among all computes | Most tenants need none |
| **A cache may hold twice the free space above the reserve** | Chosen. n caches that want more converge to 2 / (2n + 1) each. A test with two requires 48 to 72 of 150 MiB for both |

## After a swap

| Option | Verdict |
| --- | --- |
| The spare keeps a file cache current | No cold period, but each spare then writes to its disk as much as the primary |
| Save the list of cached pages | 640 kB of WAL per 10 GB and export, and the newest pages are missing |
| **Load the rest of an extent of 32 pages after three misses in it** | Chosen. It needs no state, so it also serves replicas and resumes. It displaces nothing, and runs at the writeback's 128 MB/s at most |

In the test, 3,000 random reads of 12,000 pages bring over 7,000 more into the cache.

## From commit d5b524a

| Change | Gain measured then | Now |
| --- | --- | --- |
| A read of the cache reports a wait | 16,000 to 23,000 transactions/s | Kept |
| Readahead includes the cache | 6 times | Kept |
| No readahead from a reader's own prefetches | `ANALYZE` 2.5 times | Kept |
| Changed slots are written back after 5 s | None in throughput | Kept, to bound the dirty pages within a memory limit |
| `max_connections` follows the memory limit | No restarts at the limit | Replaced by a bound on the pool's growth, because it would also limit pinned sessions |
| Compressed prefetches | 1.35 times on a link of 200 MB/s | Not ported; it needs a measurement in three zones |
