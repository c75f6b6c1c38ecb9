# Storage through long faults

## Problem

Keeper space, the disk cache, expiry and catch-up had only been tested for seconds, with tiny layers. A 30-minute
fault at 40 MB/s is 72 GB of WAL, and the test machine had 15 GB of disk and 45 GB of tmpfs to spare, at load averages
of 90 to 250 from other work. `docs/performance.md` has the results.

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

## Many cold clients

300 tenants, one request in three waiting for the tenant's next commit. With serving threads on a quarter of 32 cores
the server saturated at 254,000 requests/s, with 8.3 cores busy: 33 µs per request. The default is now half of the
cores. Nothing was shed, because 77,000 outstanding requests stay below the admission limit or in socket buffers.

## Keeper bandwidth

- 495 MB/s against 2,756 for `dd` looked like a slow journal. It was probably `max_batch_share`: another log had just
  written, so the bulk log got 256 kB per sync. On a loaded machine it gave 67 MB/s, against 360 to 410 without it.
- Batches above 4 MiB get a new buffer each, and page faults were 15% of the profile. Closing batches at 3 MiB and
  keeping six buffers gave 334, 385 and 415 MB/s against 362, 396 and 411, so it was dropped.
