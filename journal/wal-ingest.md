# WAL ingest

**Problem.** The busiest tenant writes 40 MB/s, and a lagging page server must catch up ten times as fast. A
prototype that only checksummed, decoded and indexed 71-byte records ran at 1.6 GB/s per core; that is the roofline.

Figures are from `wal_benchmark` (pgbench-like WAL, 68 bytes per version, a sink that only counts), on a shared
32-thread AMD EPYC at a load average of 30 to 60. A busy sibling thread costs about 45%, hence the wide ranges.

## Decisions

- **Our own decoder instead of PostgreSQL's `xlogreader.c`.** That one pulls whole pages through a callback, copies
  every record and buffers a 1 GB message. Ours is pushed any chunk, returns views into it, and copies only a
  record that crosses a page or chunk. A logical message above 512 KiB is checksummed and discarded.
- **A version is the whole record**, not a per-block extract: no copy, and PostgreSQL's redo accepts it. Page images
  are the exception, since a record with 32 of them would be stored 32 times.
- **Map and SLRU pages get deltas.** One heap record per visibility map change would need a redo routine that knows
  about clears without a block reference; a masked byte write covers those, commits and multixacts alike.
- **New blocks get a zero version.** Readers then never consult truncations or drops. The cost is one empty version
  per block of an extension.
- **An ingest error moves the received position back** to the previous record, so that no reader sees half of a
  record's versions.

## Speed

| Change | Medians of three alternating runs, MB/s | Best run |
| --- | --- | --- |
| First version, ISA-L for both CRC calls of a record | 664, 1,061, 673 | 1,204 |
| The `crc32` instruction below 256 bytes | 914, 1,372, 1,483 | 1,701 |

Later runs gave 1,226 and 1,761. The profile is now flat: no function has more than 15%. The wrong guess was that
`parse_record` was slow; its samples were cache misses of the redo benchmark in the same process.

## Memory

| Input | Result |
| --- | --- |
| 5 GiB transaction, ingester alone | under 1 MiB of heap growth (`ingester_test.cc`) |
| 64 MiB logical message | under 1 MiB (`decoder_test.cc`) |
| 500 MB value, on a cluster | peak RSS: page server 237 MB, keeper 279 MB, proxy 29 MB |
| 800 MB transaction, on a cluster | 604 MB, 295 MB, 27 MB |
| 5 GB transaction, on a cluster in tmpfs | 615 MB, 339 MB, 29 MB |
| 10,000 tables, on a cluster | 313 MB, 68 MB, 27 MB |
| 1,000 connections, on a cluster | 82 MB, 31 MB, 54 MB |

The cluster figures are single runs of `tests/integration/compute/test_large_inputs.py`.
Commit and prepare records are buffered whole, up to PostgreSQL's limit of 1 GB.

## Not done

Relations of transactions that are open at a crash are never dropped, as in stock PostgreSQL. Frequent swaps make
that leak more likely. The term-start abort records could drop them if the ingester tracked each creation's xid.
