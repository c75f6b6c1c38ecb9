# A start of constant size

**Problem.** A swap took a third of a second only for young, small tenants. 464 MB of multixacts delayed the first write by
15 s, 15,000 unlogged tables by 39 s, and a prepared transaction that was 800 million ids old by 16 s. A start-up archive above
1 GiB failed a check in the RPC framing, which aborted every page server that built it. The first statements then waited for
hundreds of page reads in turn.

An oversized frame now fails its call. The rest of this file is about not needing one.

## Transaction statuses and multixacts

| Option | Verdict |
| --- | --- |
| Stream the archive in pieces | Removes the abort, but not the time |
| Read single SLRU pages remotely | Needs a last-written LSN or a presence bit per page, because a hole in a local file reads as "in progress" |
| An empty placeholder file per segment | Keeps PostgreSQL's directory scans unchanged, but creates up to 150,000 files |
| Download a segment of 256 kB when PostgreSQL first opens it | Chosen. A segment is either complete and local, or unchanged since the start |

The archive keeps the newest segment of each SLRU, so a commit never downloads. `COMMIT PREPARED` reads its statuses before its
critical section. Truncation looks at the directory to decide whether there is anything to do, so the scan has to report the
segments without files too; otherwise the oldest id would never advance. `pg_subtrans` gets sparse segments at their first use.

The first version wrote each page at its absolute number instead of its offset in the segment. Every old transaction then read
as not committed, and a table vanished. `test_wraparound.py` found it at once.

## Unlogged relations

A relation gets its files from its init fork at its first use. Asking for the init fork of every relation would add a round trip
per table and index, so the archive has a bitmap of the unlogged relation numbers modulo 2^20. It is empty for most tenants.
With 15,000 unlogged tables, the first write came after 0.13 s instead of 39 s (one run, loopback).

## Catalogs

Without readahead, a trace of a new compute showed 207 serial requests until its first insert: 11 for shared catalogs, 103 for
the tenant's, 11 for its tables, and the rest from the agent's connection.

| Option | Verdict |
| --- | --- |
| Catalog pages in the archive | The page server does not know which databases will be used, and the compute would need a store with its own validity rule |
| Record the previous term's first reads | Needs a stored format, and does nothing for a branch or a first start |
| The first connection to a database requests a fixed list of catalogs | Chosen. One round trip for the sizes and one for the pages, through the existing request queue |

The tenant's connection then made 16 serial requests. Other connections wait for the preload: each page that one of them read
first would cost a round trip again. Replies to a cold compute are compressed, except for scans, because an uncompressed page is
six packets, and at 10% loss half of such replies need a retransmission. The gain of compression alone was not measured.
`baton.cold_read_blocks` no longer changes the time of a single-table insert (0.24 s with and without it).

## Chains of reads

| Case | Change | Gain by itself |
| --- | --- | --- |
| A queue's dead index entries | A checkpoint logs an image of a leaf that is at least half dead. The eviction's threshold of 16 entries would log most hot leaves every 30 s | The first dequeue accesses 562 blocks instead of visiting 200,000 rows |
| An index scan | From its second heap miss on, it prefetches twice as many pages as it has missed | Under 150 round trips for 2,000 scattered rows |
| 10,000 partitions with an index and a row each | The planner fetches all sizes in batches of 256, and a read in one partition prefetches the same blocks of the next 40 | At 3 ms: about 40,000 round trips before (calculated), 10,000 and 19 s after |
| The same | The executor repeats that for a parallel `Append` | 5.0 s |

I had expected the planner's order to be the executor's. But the plan was parallel, and its workers had never planned it.
Guessing the next partitions from neighboring relation numbers would need no hook, but fails for partitions that were created
days apart.

## Results

Seconds from a crash to the first write, on one machine that ran other work. The rows with a delay are from `bench/first-write`,
which is now `./baton bench failover.first_write`.

| Tenant | Network | Before | After |
| --- | --- | --- | --- |
| Young | 3 ms | 0.40 to 0.42 | 0.23 to 0.25; 0.40 at a load average of 120 |
| Young | 20 ms, 10% loss to and from agents | 5.8 to 6.9 | 1.8 to 2.7 |
| Young | 20 ms, 10% loss of what any node sends | | 4.6, one run at a load average of 120 |
| A prepared transaction 80 million ids old; 1,000 unlogged tables; 110 MB | 3 ms | | 0.50; 0.36; 0.42, one run each at a load average of 130 |
| 10,000 partitions | 3 ms | | 0.24 to 0.33 |
| 280 million multixact members | Loopback | No start | 0.13, one run |
| 16 GiB; 256 GiB | Loopback | | 0.10 and 0.14; 0.13 and 0.12 |

`bench/storage/large_tenant.py` of 4c35059 loaded the 256 GiB in 127 s, on one page server. A swap took 0.14 s, a branch 0.38 s and a split
0.06 s. `pg_amcheck --heapallindexed` then passed in 451 s, and the branch's rows had the right count and sum. The run used
20 CPU minutes and 5.6 GB, with `deletion_delay=5s` and `reader_retention=256MB`.

## What still grows

The archive has three entries per database and the state of each prepared transaction. At its start, PostgreSQL reads the status
of each prepared transaction, which is one download per distinct segment. To build the bitmap, a page server visits each of the
tenant's relations in memory.

## Ten times the size

Three crashes each at 3 ms, in seconds. In the first series the machine's load doubled between the small and the large tenant, and ten times the
size appeared to double the time. The second series reversed the order under a steady load average of 115. Neither ran on a quiet machine.

| Tenant | Small, then ten times | Ten times, then small |
| --- | --- | --- |
| Aged | 0.28, 0.34, 0.33; 0.78, 0.78, 0.84 | 0.46, 0.54, 0.51; 0.54, 0.40, 0.46 |
| Large | 0.28, 0.26, 0.30; 0.66, 0.63, 0.58 | 0.36, 0.48, 0.53; 0.40, 0.49, 0.39 |
| Unlogged tables | 0.39, 0.40, 0.56; 0.60, 0.58, 0.60 | Not run |
