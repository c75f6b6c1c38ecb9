# The compute's storage manager

A compute rereads evicted pages from page servers. That must return exactly what it wrote, cost about one round
trip, and survive a page server's failure without a client error. All figures are from one shared 32-core
virtual machine at a load average near 40, over loopback; they show ratios, not capacity.

## Last-written LSNs

A fixed array of atomics, indexed by hash, bounds each page's last change.

- The first plan raised the slot of every page on extension and truncation. A replica cannot do that: on a size
  cache miss it does not know the old size. One slot per relation, raised by creation, truncation and drop, makes
  both constant-time, and an extension touches no page slot at all.
- The first plan accepted a prefetched page if the last-written LSN was at most its *request* LSN. That is wrong.
  The page can be dirty in shared buffers with LSN X when it is prefetched; a lagging server answers from before
  X; the eviction then sets the slot to X, which is below the request LSN. The test is against
  `not_modified_since`. Found by reasoning, not by a test.
- On a replica a collision is not harmless: it can make one page of a B-tree split readable before redo has
  reached the others. Readers therefore check an LSN beyond the replay position against the few pages that were
  really written during that record. No test provokes this window.
- An untouched slot must mean the term's start LSN. A refactoring dropped the assignment of a cached copy of it, so
  lagging servers answered a new term with old pages. Every storage test and both suites still passed, because
  their page servers never lagged across a swap; the history checker found it. The copy is gone, and
  `test_page_reads.py` now holds a page server behind by freezing the keepers.

## Failover

| Option | Cost of a frozen server |
| --- | --- |
| Timeout, then reconnect | Must exceed a slow honest read, so seconds, once per backend |
| Mark the server bad for N seconds | A new stall in every backend each N seconds |
| **Hedge after 100 ms; the winner becomes the shared preference; probe back every 5 s** | One stall of the reads in flight |

A probe demands the compute's current LSN, because a lagging server answers for old pages quickly and would win
the preference back. Measured with `pgbench -S -c8`, freezing the owner for 1.5 s, three runs: exactly 8
transactions per run exceeded 50 ms, the slowest took 107 to 113 ms, none failed, and the compute returned to
the owner each time.

## Readahead

PostgreSQL 17 relies on the kernel for sequential scans, so the storage manager detects ascending reads itself.
A table of 260 MB with `shared_buffers=32MB`, one process, three alternating runs, in ms:

| `baton.readahead_blocks` | Sequential scan | Index-only scan of 43 MB |
| --- | --- | --- |
| 0 | 710, 623, 592 | 518, 507, 503 |
| 32 | 238, 124, 161 | 138, 148, 130 |
| 128 (default) | 200, 148, 200 | 244, 122, 118 |
| 256 | 386, 156, 183 | 473, 130, 198 |

Beyond 32 the differences are noise on loopback. 128 blocks are the default because 1 MB in flight covers
1 GB/s at a round trip of 1 ms (extrapolated).

### Parallel scans

A parallel worker takes a 2,048th of the table at a time: 64 blocks of 1 GB. Readahead ran into the chunks of the
other workers, and restarted in each chunk. Chunks now have up to 512 blocks and are announced, and readahead ends with
them. PostgreSQL's read stream was not used for this, because a scan's buffer ring limits it to 32 blocks.

## Hints of dead index entries

`LP_DEAD` hints are not logged, so an eviction lost them. Once a hot row's dead versions exceeded `shared_buffers`,
every lookup read all of them: 605 pages after 3,000 updates. The file cache would hide that only where it is on, and
logging every hinted page would bring back full-page writes. A leaf is logged at its eviction if it has 16 dead
entries and a new one. `BTP_HAS_GARBAGE`, which current B-trees set but no longer rely on, marks "new": the image has
it cleared. An image that followed an in-place truncation's record would extend the index again, hence patch 17.

## File cache

pgbench at scale 20 (300 MB) with `shared_buffers=32MB`, three alternating runs of 4 s, in transactions/s:

| | No file cache | 1 GB |
| --- | --- | --- |
| `-S -c1` | 2,031, 1,588, 1,645 | 5,364, 4,542, 7,308 |
| `-S -c8` | 19,150, 11,851, 12,346 | 35,396, 38,632, 16,037 |
| `-N -c8` | 3,487, 2,921, 1,073 | 3,987, 3,316, 1,078 |

These hits came from the kernel's page cache, as a stock server's do. The cache was off at first, because every evicted
page becomes a random write to a disk that a keeper may share, also for a tenant that never reads it again. The parcel
workload on four times `shared_buffers` then ran at 5,494, 5,837 and 4,686 transactions/s without it and at 7,831,
6,091 and 6,831 with it (32 clients, load average 170), and write p99 was no worse.

So it started by itself, once random reads exceeded twice `shared_buffers`. [file-cache.md](file-cache.md) describes the
design that replaced this one, and [bulk-operations.md](bulk-operations.md) the later work on scans.

## Spill files

Unlogged build phases and sequences need a local copy. A shared index of spilled pages would need a capacity, and
cleanup on `DROP DATABASE`. A sparse file per relation in the database's directory needs neither: a hole means
"not spilled", and a counter per relation hash spares other relations the `open` call.

## What verification and the suites found

PostgreSQL's `rm_mask` functions hide exactly the state that matters here (command ids, lock bits,
`PD_ALL_VISIBLE`, cycle ids, page LSNs), so the verifier masks less. It found two differences:

- `CREATE DATABASE` logs visibility map and free space map pages as standard pages, whose content then falls in
  the omitted hole. Losing those bits is safe, but disables index-only scans until a vacuum. Patched.
- SP-GiST's metapage caches pages with free space without WAL. That is a hint, and is masked.

`DROP TABLESPACE` decides by `rmdir` whether a tablespace is empty, which without relation files would drop live
tables. It now asks a page server.

With a replica attached, `create_index` chose other plans: `hot_standby_feedback` kept `VACUUM` from marking
`tenk1` all-visible. That run turns feedback off.

The eviction tests were run against a build with patches 13 to 15 disabled. The command id, combo id, speculative token and cycle
id tests failed as predicted. The all-visible test did not: a thawed page server ingests before it answers. It
now also asserts the page's LSN, which does fail.

## A cold start over a slow network

Open. With 20 ms of added delay and 10% loss, the history checker saw each session's first read on a new compute take 11 s. A cold
compute reads about 300 catalog pages and up to 100 sizes, mostly one per round trip. `baton.cold_read_blocks` should help little
when several sessions start together, because a prefetched group belongs to the backend that missed, and the next miss falls to
another (by reasoning, not measured). Shipping the core catalogs' sizes and pages in the start-up archive would remove those round
trips; it was not tried.
