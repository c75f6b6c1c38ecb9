# Rebuilding pages

**Problem.** Without full-page writes nearly every page read applies records. Every record type must work, the
common ones must be cheap, and one tenant's WAL must not harm another tenant.

## The redo process

| Option | Verdict |
| --- | --- |
| A single-user server with a storage manager in memory | Needs a data directory and shared memory, and leaks a System V segment when killed |
| Link PostgreSQL's redo into the page server | Its routines trust their input and abort on errors |
| **Local buffers that a hook hands out** | Chosen: no directory, no shared memory, three small additions to PostgreSQL |

Locks on local buffers are no-ops, and the requested page is the reply buffer itself. A seccomp filter leaves the
process `read`, `write` and memory allocation.

Traps:
- BRIN's insert redo takes a block number from a buffer that the filter skips, and crashed the process. The first
  comparison with a standby found it. The block number now comes from the record (patch 21).
- Redo flushes init fork buffers, which local buffers do not support, so the process presents them as main forks.
- A heap record can clear visibility bits without referencing the map; that path reads it through `vm_readbuf`,
  which therefore has the hook too.

## Native redo

Heap insert, multi-insert, update, delete, lock, confirm, in-place update, prune, freeze and visible; B-tree insert
and split; sequences. Page images become image versions at ingest. Splits were not in the first plan, but every
B-tree page's history begins with one.

`wal_benchmark`, µs per page, medians of five alternating runs in each of three invocations, on a shared machine at
a load average of 40 to 60, with records that are not in the CPU cache:

| Records per page | Redo process | Native | Pages that still need a process |
| --- | --- | --- | --- |
| 1 | 27, 50, 52 | 1.8, 1.4, 1.8 | 3 or 4 of 5,500 |
| 10 | 34, 50, 53 | 5.2, 4.1, 4.6 | at most 1 of 5,050 |
| 64 | 50, 67, 73 | 25, 17, 17 | 0 of 2,860 |

The gain is the round trip, whose cost depends on the scheduler; per record both cost about 0.3 µs, mostly cache
misses and the compaction of pruned pages. A native chain also runs on the event loop instead of a worker thread.

`native_redo_test.cc` compares all 8,192 bytes, free space included, after each record of a mixed workload, and
fails if a native record type has no sample. One connection cannot write `LOCK_UPDATED`, the deletion of a
speculative tuple or a split with a vacuum cycle id: the first two are derived from real records, and the third is
left to the integration tests.

B-tree deduplication, deletion, vacuum and posting list splits became native later, because every index with duplicate keys and
every vacuumed index needed the process. Their gain per page is that of the table and was not measured again. Page deletion,
new roots and the other index types still use the process.
