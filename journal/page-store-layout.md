# Page store layout

## Problem

A shard takes 40 MB/s of WAL for days, must answer for any position of the last seven, and pays for every
rewritten byte four times: the owner's disk, the upload, object storage and the follower's download. The layout
decides read cost, write amplification and what expiry can free.

## Choice

A list of runs by LSN, each a set of files by key: size-tiered merges of delta runs, and an occasional base
run that turns everything before it into history. Expiry drops whole runs and rewrites nothing.

Not built, and compared only by estimate:

| Option | Why not |
| --- | --- |
| Eager redo into current pages | Up to 80 times write amplification for scattered small records, and no history |
| A two-dimensional map of files, as in Neon | Allows partial base rewrites, but reads, expiry and branches all need the general search. With runs, a branch is a prefix of a list. A base run covers the whole shard, in steps. |
| Levelled merging | About 16 times write amplification, to save key filter probes that cost one cache miss each |

## When to merge

Simulation of 4,096 seals. A window of at least *width* runs is merged if the result is *growth* times its
largest input. Uneven sizes are 32 MiB divided by a random power of two up to 2,048.

| Width, growth | Equal: merge writes per byte | Equal: runs, mean / most | Uneven: writes | Uneven: runs |
| --- | --- | --- | --- | --- |
| 4, 3 | 5.6 | 7 / 15 | 4.1 | 12 / 47 |
| 8, 3 (the first version) | 5.1 | 8 / 17 | 4.1 | 12 / 54 |
| 8, 4 | 4.3 | 9 / 19 | 3.7 | 18 / 68 |
| 8, 6 | 3.8 | 11 / 23 | 0.8 | 841 / 1,581 |

The guess was that width 8 alone gives four writes. With growth 3 it merges three large runs with five small
ones instead. Growth 6 fixes that but never merges uneven runs. The policy therefore uses 6, and 3 once there
are more than 24 runs; `compaction_test.cc` checks both cases.

## Bulk layers

85% of the parcel workload's WAL fills new heap pages, which no later record changes until a vacuum. Merging them saves
no read, and every tier wrote them three times: owner, object storage and follower.

| Option | Verdict |
| --- | --- |
| Merges of 32 runs | One tier fewer, but a hot page is read from up to 31 runs |
| Reusing input files whose key ranges overlap no other | Concurrent inserters and vacuums make every range overlap |
| Separate files for chains that start with an initialization | Reused empty pages qualify, so the files overlap without bound |
| Separate files for the pages above the fork's previous size | Disjoint by construction, and 1.13 layer writes per byte of WAL in the first run. On a slower machine it was 1.6: see below |
| Separate files for dense ranges of initialized pages that no current bulk layer covers | Chosen. A read consults at most one per run |

When inserters queue for the extension lock, each adds 64 pages, and the next memtables fill those on two fronts. Up to
all of a seal then lay below the previous size. Two corrections changed nothing, because a range still spanned the unfilled
pages: an extension logs them as zero images, which looked initialized. Ignoring those cut a seal's merged part from a mean
of 8 MB to 3 of 29. Ranges still overlap after a failover, a branch or concurrent seals; that merge rewrites them all.

A bulk layer is half as large as a merged one, which
doubles the manifest of an append-only shard.

## Compaction in steps

A base run of 320 GB takes most of an hour and started over after any restart, failover or outage. Now a step reads 512 MB
and commits its layers as a pending run. Partial bases that reads use were rejected: they need the two-dimensional map.
Steps made the limit on concurrent base runs unnecessary, since shards take turns between them.

During an outage a local merge of 8 GB briefly doubled the page server's disk use, to 22 of 24 GB. A local merge now starts
only if it needs at most half of the available space.

## When to write a base run

[A later design](page-store-reads.md) lowered this threshold to a quarter, and made base runs partial.

The usual rule, "deltas have reached a fraction of the base", rewrites an append-only table for nothing, and
the parcel workload is mostly appends. The rule here is garbage: the current runs are twice as large as a new
base would be. It also covers dropped tables.

The first version took the expected size from the ingester's current relation sizes. Review found two loops
in that. After a `DROP`, the size falls before the drop is sealed, so base runs that still had the table were
rebuilt until the next seal. And a base that is mostly commit log is always "too large". Each run now records
the logical size at its end, and the estimate scales the previous base run.

## Images

Sealing and merging replace a key's newest record by an image after 64 records, or after 256 if the chain starts
with the page's initialization: a page that is filled once would otherwise be stored twice. Sealing also keeps
an image per 1,024 records, for old positions.

Rolling images inside the memtable were planned and dropped. A hot page is in the compute's cache, so it is
read about once per swap; that read replays at most one memtable of records, and its result is cached.

## The disk cache

A cached layer is a sparse file. Since holes fail the block checksums, there is no bitmap to keep consistent
across crashes, downloads need no sync, and damage and absence take the same path. Eviction is LRU by file
rather than S3-FIFO by range; a small cache gets proportionally small files.

The first version flagged a file as obsolete or history for the whole node. A source's compaction then evicted
files that were its branch's current data, which would have failed the branch during an object storage outage.
Files now record each shard's use.

## Measured

One shared 32-core virtual machine at load averages of 40 to 110, so these are upper bounds.

| Case | Result |
| --- | --- |
| Empty disk to first write, 100 ms object latency, parcel workload with 1 million parcels | 1.4 and 1.6 s |
| The same after 800 MB of WAL, with a 40 MB cache so that warming cannot help | 2.1 to 2.3 s |
| Upload of a 296 MB backlog after an outage | 0.6 s |
| Restart with 3,000 tenants, 1,000 of them with data, until `up` | 0.4 to 0.45 s |
| Memory per detached tenant, with allocator slack | About 31 KB; about 10 KB after a restart |
