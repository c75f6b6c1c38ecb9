# Page server ingest and read speed

## Problem

The targets per core are 300 MB/s of 70-byte records through sealing, 120,000 cached pages/s in batches, and a
single page within 1.5 bare TCP round trips. `bench/pageserver` measures them. All figures are from one shared
32-core virtual machine at load averages of 30 to 110; rounds of one run differ by up to 2 times, so only the
profiles are reliable.

## Ingest

MB of WAL per second on one thread, pgbench's transaction. Each row adds one change.

| Change | Decode and index | Seal | Both | Stored / WAL |
| --- | --- | --- | --- | --- |
| First version, PostgreSQL's redo for images | 511-566 | 100-117 | 85-97 | 0.50 |
| `memmove` instead of `std::ranges::copy` | 564-602 | 115-126 | 96-104 | 0.50 |
| Counting sort instead of following each key's list | 525-602 | 139-185 | 112-142 | 0.50 |
| Varint entry headers | 769-918 | 146-195 | 123-160 | 0.44 |
| LZ4 acceleration 4 | 596-891 | 188-261 | 143-202 | 0.45 |
| (acceleration 16, rejected) | 502-842 | 172-213 | 128-170 | 0.59 |
| Native redo, at a higher load | 557-1,127 | 152-261 | 120-212 | 0.46 |

Rows of 2.3 kB, as in the parcel workload, went from 450-480 to 730-760 MB/s for both steps.

Wrong guesses:

- `RunWriter::add_version` looked slow because of its copy loop. It was waiting for cache misses on the entries,
  which the counting sort made prefetchable.
- Native redo was expected to make images nearly free. It removed the round trips, but hot pages are pruned
  often, and compacting a page costs the same in any process.

**The target is missed for small records.** What remains of a seal is LZ4, and the redo of hot pages for their
images, which is mostly `compact_items`. Untried: leaving images to merges while a shard is behind, and
compressing only in merges. A shard seals two memtables at a time, beside its ingest thread, so one shard is
not limited to one core's rate.

A restarted page server caught up on 212 MiB of wide rows from a keeper in 0.46 to 0.55 s. Up to half of that
was still in memtables at the end, so this is not a steady-state rate. Reading the next chunk while the previous
one is ingested is untried, and matters more across zones.

## Polling

A keeper answers a waiting read at once, so an eager reader would make a round trip per commit on each page
server. After a chunk below 1 MiB the reader pauses for 10 ms, and a waiting page request ends the pause.

An empty read moves on to the next keeper. With one keeper frozen, an idle tenant spent about two thirds of its
time waiting for that keeper's timeout (by calculation), so the rotation now skips it for 30 s.

## Reads

Random pages of the parcel workload after a flush, from the kernel's page cache.

| Relation | Pages/s per core in batches of 16: PostgreSQL's redo | Native redo | One page, median | Bare TCP |
| --- | --- | --- | --- | --- |
| `scan_event` (3 records per page) | 71,000-93,000 | 150,000-167,000 | 32-33 µs | 18-19 µs |
| `parcel_pkey` (an image and a few records) | 111,000-151,000 | 118,000-136,000 | 34-36 µs | 19-20 µs |
| `parcel` (over 50 records in several runs) | 23,000-36,000 | 84,000-110,000 | 38-40 µs | 18-20 µs |

A single page takes 1.7 to 2.1 bare round trips, which **misses the target**. The figure includes the client's
framing and checksum, which the bare exchange lacks, and `epoll` instead of a blocking read on the server.

## Scans

Each page of a scan decoded its own blocks, although a block of `COPY` records covers two pages and a block of vacuum
records about a hundred. A chain now reuses a buffer that holds the block it needs. Page server CPU time per page of a
loaded and vacuumed table fell from 13, 15 and 12 µs to 6, 8 and 9 µs (load average 190, not alternated).

On an idle 32-core machine, before this change, small records reached 186 to 190 MB/s through sealing, and wide rows 605
to 678. A single page took 1.3 bare round trips there, because waking an idle core made those 103 to 110 µs.

## A second pass on sealing

On an 8-core virtual machine, four rounds each; its speed varies by a third between rounds, so the best rounds are compared.

| Change | Seal, MB/s | Both | Stored / WAL |
| --- | --- | --- | --- |
| Before | 169-238 | 137-199 | 0.46 |
| All three below | 214-274 | 160-220 | 0.34 |
| (and LZ4 acceleration 10, rejected) | 215-292 | 158-232 | 0.38 |

Twelve further rounds of each, in alternation, had medians of 158 and 176 MB/s for both steps. The benchmark now counts CPU time,
because seals pace their writes; that change of method is part of the difference.

- Stored records of up to 512 bytes have `xl_prev` and `xl_crc` cleared, which accounts for the smaller size. Copying wide rows
  for that cost a sixth of their decoding speed, hence the limit.
- An image of a hot page starts from the page at the memtable's start. Reading it at a position within the memtable followed the
  key's whole list, 3% of the samples.
- `compact_items` no longer branches per item. **Wrong guess:** that mispredictions dominated it. It takes about 2 ns per item;
  the hot pages of this workload are full, and are pruned at almost every update.

A seal now consists of LZ4 (a fifth), compacting pruned pages (a quarter), other redo (an eighth), and sorting and copying entries
that have left the CPU cache (the rest). Two options would reach the target, and both were rejected:

| Option | Why not |
| --- | --- |
| Replay a chain in a 32 kB page and compact only at its last prune | Free space and padding would differ from PostgreSQL's, and the tests could no longer compare all 8,192 bytes |
| Build no images in a seal | The same redo moves to the merge, and until then a hot page's first read replays 70,000 records per run |

## Many cold computes

A request costs 24 to 26 µs with 300 or 32 branches. A sixth of that is LZ4, because each record of a chain is in another
8 kB block. Blocks of 2 kB would save about 3 µs, but quadruple the indexes; they were not tried.

In three alternating pairs with 32 branches, saturation fell from 113,000 to 123,000 requests/s before that day's changes to 93,000
to 120,000 after them. Requests for the next commit now wait longer and fill more of the clients' windows; whether that explains
all of it is unknown. Wide rows fell from about 580 to 390 MB/s, probably because seals now write in small paced requests.
