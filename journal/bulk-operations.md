# Bulk operations

**Problem.** Index builds, the first `VACUUM` and scans took up to three times the peer's time. The peer's kernel keeps every
page that leaves shared buffers, and returns it for one copy, about 1.5 µs. A page server spends 7 µs on a page of a loaded
table, and the backend 2.5 µs on receiving it. So a compute matches the peer only if it avoids the read or overlaps it fully.

The figures are seconds for a table of 400 MB on 8-core virtual machines. They are single runs or pairs, on machines whose speed
varies by a third; `performance-0.1.0.md` has the alternating runs.

| Change | Gain by itself |
| --- | --- |
| `COPY` fills free buffers before it uses its ring (patch 18) | With 1 GB of buffers: index builds 2.3 to 1.7, the first `VACUUM ANALYZE` 0.78 to 0.25, `DELETE` 0.92 to 0.40 |
| An eviction flushes no WAL (patch 18). No written page outlives the compute, and a reread flushes by itself | With 128 MB: the first `VACUUM` waited 171 times and for 0.14 s; now 39 times and for 0.02 s |
| Last-written LSNs are indexed by block number. With a hash, a scan's own writes invalidated one page in 500 of its readahead (calculated), and each then waited for ingestion | No measurable gain alone |
| Large prefetches alternate between two connections, so two page server threads serve one backend; replies are not copied; single-page prefetches are combined | Together: `VACUUM` after a `DELETE` 2.3 to 1.3, a parallel scan 0.28 to 0.25. The backends became the limit |
| A batch reuses layer indexes and decoded blocks, and most value cache misses take no lock | Index pages: 120,000 to 151,000 per core. Heap pages: none |

## A wrong result

Combining prefetches let one request name a block twice. A read checks the position of only the block's first occurrence in the
queue, so after a concurrent change it discarded that one and took the second, stale one. B-tree deletion prefetches the same
heap block repeatedly. `baton.verify_pages` found it, in 3 of about 35 runs of the random workload; the first report was a single
differing byte, which looked like a missing command id. Requests now hold each block once, and
`test_page_that_was_prefetched_twice_is_read_in_its_current_version` fails without that.

## Not done

| Option | Why |
| --- | --- |
| Admit bulk writes and scans to the file cache | It would equal the peer on data that fits the kernel's cache, but double a bulk load's writes to a disk that keepers share. A fixed `baton.file_cache_size` does it |
| Set hint bits on all-visible pages as they arrive | `ANALYZE` would save under a fifth of its time (estimated from its profile) |
| A readahead of 2 MB | No gain on loopback: 0.16 to 0.17 against 0.14 to 0.15 |

## Scans across a network

The readahead of 128 blocks limited a backend to 340 MB/s at a round trip of 3 ms (calculated), and a parallel scan drained its
pipeline at each chunk of 512 blocks. The readahead is now 512 blocks, and a chunk is an eighth of the remaining table, from 512
to 8,192 blocks. Requests keep the bounds of their blocks, because searching the queue took about 5% of a backend's samples.
The gains of these changes have not been measured.

## What remains

A scan after a restart uses as much CPU time in the page server as in the backends. Of the server's, 15% is LZ4, 20% copies and
checksums, 10% redo, and the rest is spread over lookups and the network stack. Of the backends', about a quarter is receiving,
checksumming and the second buffer lookup of readahead. The second pass of a `VACUUM` rereads pages that its first pass has just
changed, and waits for their ingestion.
