# Reads from a page server's disk

## Problem

After random updates a page took seven block reads, one after the other. A base run rewrote the whole shard on one thread, so it
waited until the runs were twice the data. A miss in a full cache downloaded 256 kB, and eviction removed whole files.

## The layout

| Option | Verdict |
| --- | --- |
| Key ranges of 1 GB, each with its own list of runs | Not built. Branches, expiry and repair would all need a two-dimensional map |
| A base run that keeps the layers of hardly changed ranges, and gathers their deltas in one layer | **Chosen.** Each range has its own base, in the stored format that bulk layers already had |
| Current page images in a file, written by each read of more than two blocks | Built as commit 0ea2c519. It adds no uploads, but a page's first read stays slow, a follower and a restarted server have no images, and they add up to the data's size to the disk |

The image file produced wrong pages under concurrent updates, so it has no figures for them. The cause is a request that
held an image while its slot was overwritten, and combined the old bytes with the new LSN. Layers never change, so they have no
such case. The named commit has the fix: it verifies a held image against the slot's current checksum.

To confirm the cause, that commit's reader and policy were linked into the current server, with a switch for the fix. Batch updates
and point reads ran concurrently on 96 MB with `--skew 3`, 4 MB memtables and `baton.verify_pages`, once per row, on a busy machine.

| Layout | `page_cache_size` | Held ranges that were stale | Pages verified | Result |
| --- | --- | --- | --- | --- |
| Image file | 1 MB | 75 | 48,568 | Redo fails within 25 s: "does not fit the page" |
| Image file with the fix | 1 MB | 2,656, all rejected | 438,508 | No error or mismatch |
| Chosen | 1 MB | Not counted | 422,136 | No error or mismatch |
| Chosen | 256 MB | Not counted | 451,611 | No error or mismatch |
| Chosen, 48 MB of disk cache, 256 kB of index cache | 1 MB | Not counted | 152,868 | No error or mismatch |

Two blocks per page have a price in either layout. Under uniform updates of 150 bytes they need about one page write per two updates.
The chosen policy pays that only once the excess disk reads have cost as much, and writes at most eight bytes of images per byte of deltas.
For space alone it writes four bytes per byte of garbage, where the old one wrote one. History objects omit the additional base runs.

## Measured

`./baton bench storage.page_reads --seconds 15`, three runs. The variants ran at the same time on 10 cores each and shared a disk,
so counts are reliable and rates are not. Each phase is a closed loop, so a faster variant has more updates to read.

| Phase | Before | Chosen |
| --- | --- | --- |
| Batches of 64 updates per second | 349, 195, 176 | 554, 285, 338 |
| Then point reads per second, first 15 s | 2,515, 8,341, 8,263 | 9,328, 10,568, 9,517 |
| Next 15 s | 5,545, 9,227, 8,221 | 10,348, 11,975, 11,499 |
| Then point updates per second | 5,763, 8,613, 8,133 | 11,156, 9,552, 11,064 |
| In that phase: kB from the disk per page | 52, 46, 44 | 15, 39, 21 |
| Blocks per page | Not counted | 1.53, 3.02 (its base run had not finished), 1.69 |
| Uploads per byte of WAL, all phases | 0.5 to 0.7 | 4.3, 1.5, 4.2 |

The disk held twice the data for 30 s after a base run, because replaced files stay that long while there is room.

With a cache of a tenth and 20 ms to object storage (`--phases read --data-mb 512 --clients 280`, 16 cores each):

| | Before | After |
| --- | --- | --- |
| Pages/s | 3,019, 3,230, 3,267 | 5,261, 6,805, 7,167 |
| p99, ms | 419, 466, 468 | 111, 83, 59 |
| kB downloaded per page | 165 | 15 |

The target was ten times the pages. 280 clients with 1.3 pages per query allow at most 14,000, and a page costs 0.7 ms of CPU time.

One soak run of 60 s at 10,000 transactions/s, on 2.5 GB with 512 MB of memory, had 0.64% late transactions and a read p99 of 79 ms
with the chosen layout. With the image file, before its fix, it had 6.6% and 592 ms. Both missed the soak run's limit, on a host with much steal time.

## Wrong guesses

- The first version stored every miss in a full cache. That wrote 14 kB per page, so admission on the second download came back.
- An index summary numbers blocks within a segment, and the reader's buffers were identified by that number. Reads returned another
  block. The unit test read pages in order and missed it; page verification with a 64 kB index cache found it.
- The heat map counted a request once, for its first page, so a range's rank depended on how the compute batched its prefetches. It now
  counts pages. The test of a follower's warming had timed out in two of four runs, and then passed four of four. That test also assumed that
  the owner serves all reads, but a compute prefers the follower once the owner has been slow. A follower's own counts are still lost with it.
- The model test first found three of nine planted bugs, because the garbage estimate rejected most unsafe layers by accident. It now
  also runs with thresholds that keep every permitted layer, and finds eight. The ninth, keeping a layer that a step has partly rewritten,
  needs a threshold that changes between steps, which `ReadsMatchTheModelIfStepsKeepDifferentLayers` has.
