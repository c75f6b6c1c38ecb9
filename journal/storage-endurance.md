# Storage through long faults

## Problem

Keeper space, the disk cache, expiry and catch-up had only been tested for seconds, with tiny layers. A 30-minute
fault at 40 MB/s is 72 GB of WAL, and the test machine had 15 GB of disk and 45 GB of tmpfs to spare, at load averages
of 90 to 250 from other work. `performance-0.1.0.md` has the results of their [repetition](#on-separate-machines).

## Fitting the runs

| Scenario | What grows | Choice |
| --- | --- | --- |
| A stopped page server | History in object storage | The full rate, with a retention of 30 s. The keepers and the catch-up do not depend on the retention: a returning server adopts the manifest and downloads current runs only |
| Object storage down | Five copies of the WAL, and three more after the drain | The full duration at 1.3 MB/s. The drain's MB/s is then compared with 40 MB/s |
| A small cache | Nothing, if the design is right | The full hour at 5 MB/s |

Each statement replaces 64 rows of 1,900 incompressible bytes, so 40 MB/s takes 310 statements a second. A group's
content is a function of its version, so every read is checked without a log.

## What went wrong

Both failed attempts were the workload's, and no server was changed for them.

- The guess was that a database of its own would shield the load from the history checker's open transactions. It
  does not: every snapshot includes transaction ids of all databases. Hot rows could not be pruned, a table of 1 GB
  grew to 3.3 GB, and the writers spent their time reading scattered pages: 12 MB/s. The run now has enough
  `shared_buffers`, and ends with a swap so that its verification still reads from a page server.
- With that, object storage grew by 57 MB/s until the disk guard stopped the run. With `autovacuum_naptime=5s` and no
  cost delay the table stays at 1.4 GB and object storage levels off, so the cause was table growth.

A keeper's journal levels off at about 1.2 GB, not at `reader_retention=512MB`: a segment with an idle tenant's WAL is
relocated only once the journal is twice its live size.

## On separate machines

The first runs had a read p50 of 33 to 85 ms on a small cache, and a write of 33 s. The same code on a machine of its own
gave 13 to 23 ms for 31 minutes, with a p99 that rose from 75 to 300 ms. Findings:

| Finding | Change |
| --- | --- |
| The table had no statistics, so until the first autovacuum each read started two parallel workers: 14 ms for one row | The load runs `ANALYZE` |
| Every downloaded chunk was written to the disk, after waiting for the previous writeback, and evicted unread: 180 MB/s of writes for 5 MB/s of WAL | A full cache keeps 32 MB of chunks in memory, and admits a chunk on its second download: 57 MB/s (one sample of 5 s each) |
| A block across a chunk boundary downloaded two chunks | A chunk has the blocks that start in it |
| Readahead filled the page cache with the holes of sparse files | `POSIX_FADV_RANDOM` on partial files |
| Scattering: 1.1 to 2.3 extents per group in an hour, not the 13 of the overloaded run | The report has the extents, and the latency of a one-row read |

The changes were measured only together. On the same machine a row read stayed at 6 to 7 ms; the lower figures in
`performance-0.1.0.md` are from a faster one. Smaller chunks were not tried: they would cut the downloads of random reads, but
on a real object store the number of requests matters more. Delta depth makes the download rate a sawtooth, from 60 MB/s
after a base run to 300 MB/s before the next.

Wrong assumption: that a virtual machine that runs nothing else is quiet. Its steal rose from 1 to 10% during the final hour,
and the tail followed it. Steal was recorded only from minute 9, by a separate script.

An outage is limited by the keepers' disks: 24 GB, with throttling from 64%. A compressing file system could have held 72 GB,
but only of a payload that makes the layers unrealistically small. The drain over the tunnel reached 195 of the 250 MB/s that
plain TCP gives.

## Background I/O

Parcel writes at 22 MB/s on one machine of 8 cores, three runs each. The first two rows alternated; the third ran later. The
later rows include the keeper's changes of the same day. The machine is nearly saturated, so the p99 says little.

| Version | Page servers write | Blob service writes | Blob service reads | Page server CPU, ns per byte | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 5.4 to 5.5 | 3.7 | 2.7 | 26 to 31 | 3,110, 1,590, 694 |
| Bulk layers by fork size, small requests | 3.1 to 3.6 | 2.6 to 2.7 | 1.4 to 1.7 | 19 to 21 | 1,081, 80, 534 |
| Bulk layers by density | 2.2 | 2.1 | 1.1 | 13 to 16 | 48, 444, 542 |

One pair on a faster machine gave a p99 of 1,213 and 14 ms. Background jobs first used the idle I/O class. That was withdrawn
without a measurement: mq-deadline holds an idle request for up to 10 s while any other is outstanding, and a seal that waits
so long blocks ingest. The long runs still had it. Rate limits were not added: with one small request in flight they change
when a journal write collides with one, not how often.

## Many cold clients

300 tenants, one request in three waiting for the tenant's next commit. With serving threads on a quarter of 32 cores
the server saturated at 254,000 requests/s, with 8.3 cores busy: 33 µs per request. The default is now half of the
cores. Nothing was shed, because 77,000 outstanding requests stay below the admission limit or in socket buffers.

## Keeper bandwidth

- 495 MB/s against 2,756 for `dd` looked like a slow journal. It was probably `max_batch_share`: another log had just
  written, so the bulk log got 256 kB per sync. On a loaded machine it gave 67 MB/s, against 360 to 410 without it.
- Batches above 4 MiB get a new buffer each, and page faults were 15% of the profile. Closing batches at 3 MiB and
  keeping six buffers gave 334, 385 and 415 MB/s against 362, 396 and 411, so it was dropped.
