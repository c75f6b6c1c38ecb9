# Starting a term without replay

**Problem.** A new primary must start from a log that can end at any record end or WAL page boundary, without
replaying it and without reusing a transaction id that a client has seen.

The page server writes the records of a clean shutdown itself (`docs/formats/wal.md`), so PostgreSQL's start-up
needs no patch. Crash recovery from the last checkpoint would instead replay up to 30 s of WAL, 1.2 GB at the peak.

## Decisions

- **Abort records of 64 ids, not one record.** A standby adds all ids of a record to `KnownAssignedXids` before it
  removes them, and has only 65 entries per connection; 2,000 ids would overflow a small replica.
- **A replica's control file has limits of 0.** At a term's first checkpoint the recorded `max_connections` is still
  the previous term's, so lowering it would keep replicas from starting. Later `PARAMETER_CHANGE` records are checked.
- **A replica's state is copied at `CHECKPOINT_REDO`** and published at the checkpoint record. Keeping versions of
  that state would allow any start position, which nothing needs.
- **The template's log starts on a segment boundary**, so only branches have a partial first segment.
- **The template uses the builtin `C.UTF-8` provider**, whose order does not depend on a machine's C library.
- **The whole commit log is in the archive.** Fetching old segments on demand would need an SLRU patch.

## Cost

Shared machine, load average 30 to 60.

| Case | Build | Extract | Source |
| --- | --- | --- | --- |
| 200,000 ids, 2.5 kB archive | 0.5 ms | 4 to 64 ms | `wal_benchmark` |
| 200 million ids (the default freeze limit), 416 kB | 17 to 56 ms without page reads | 60 to 340 ms | `wal_benchmark` |
| 8 million ids | 24 ms, then 4 to 5 ms | 4 to 9 ms | three swaps on a cluster |

With page reads, 200 million ids extrapolate to 0.1 to 0.6 s for the build. Extraction is dominated by the kernel's
`recently_deleted`: this ext4 has no journal and skips recently freed inodes, and other tests had freed many.

With 10,000 tables, 1,000 of them unlogged (8,000 files in the archive), writes resumed 1.2 s after a kill, against
0.2 to 0.3 s with few tables. The wrong guess was that the archive dominates an ordinary swap: it takes about 10 ms,
and the postmaster spends 185 ms before it listens, with 4 GB of `shared_buffers`.

## Limits

- All multixact members since the last truncation are in the archive, which must fit one 1 GiB reply.
- PostgreSQL does not start if `max_prepared_transactions` is below the count of prepared transactions.
