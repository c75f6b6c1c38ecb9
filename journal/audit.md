# Audit against outside contracts, and sanitizers

The code was read beside PostgreSQL 17.12's source and the documented behavior of S3, etcd and Linux, by someone who
had written none of it. The question for each part was how it could give a wrong answer or lose data.

## Defects found and fixed

| Defect | Effect | Found by | Test |
| --- | --- | --- | --- |
| `find_reclaimed_lsn` listed a timeline's shards once | A deleter that paused after the listing missed a shard that a split then created, and deleted WAL that the shard had yet to ingest. Layer deletion already repeated the listing | Reading | `ReclaimedLsnTest` |
| Nothing checked that the store enforces `If-Match` and `If-None-Match` | On an S3 server that ignores them, two owners could write one manifest and delete each other's layers | Reading | `ConditionCheckTest` |
| A replica published its position only once `InRedo` was set, which takes a record after the checkpoint | A replica that started at the end of an idle log refused every connection with `57P03` until the primary wrote WAL | The wraparound test, by accident: it silences the agent's periodic writes, which had hidden this | `test_replicas.py` |
| A keeper's available space fell in whole segments | On a disk of five segments it reached 0 before the large tenant was stopped, so every tenant got `53100` | `test_full_file_system` failed in 2 of 3 runs | `SpaceTest` |
| Redo processes ignored the page server's `idle_timeout` | They outlived their shards by up to 45 s, with two descriptors each | Listing the descriptors that `test_fleet.py` counts | none of its own |

Wrong guess: wraparound was the main suspect, and has no defect. `test_wraparound.py` injects records that move the
counters in three steps, then takes transaction ids, multixact ids and member offsets past 2^32 with a prepared
transaction, crashes, replicas, a branch and PostgreSQL's own truncation. Consuming the ids instead would need about
four million reservations, each with a flush.

## Sanitizers

Neither ASan, UBSan nor TSan found a defect in the product. Nothing is suppressed. Three changes make TSan usable with
Debian's uninstrumented libraries:

- The proxy uses `std::mutex` instead of `absl::Mutex`.
- `spawn_process` reports a failed `exec` through a pipe, because TSan turns `vfork` into `fork`.
- A TSan build defines `absl::Status::UnrefNonInlined` itself. A suppression by that name failed: the function ends in a
  tail call to `operator delete`, so it is absent from the report's stack.

Two reports came from the procedure. A rebase during a build mixed two layouts of `keeper::Log`, which UBSan reported
as an invalid vptr. A release build during a fault run relinked `baton.so`, which all presets share, and clients got
`58P01`.

One ASan run of the `rebuild` scenario failed at a load average of 240 on 32 cores: for 15 s `baton status` named no
primary, while clients were served. A timeout of the instrumented CLI is the likely cause, but is not proven. The next
run passed.

On `619bcf1`, the unit tests, the simulation and the fault tests ran again under both builds, without a sanitizer report. One TSan
scenario, `pageservers`, missed P4 by 1 s at a load average of about 100: after all page servers were wiped, the instrumented
ones did not build the start-up archive within the 4 s start timeout, so the swap took two terms. It had passed under TSan on
`8b94d1a`.

PostgreSQL and its modules, and so all of `src/compute` outside its unit tests, are not instrumented.

## Checked and found right

| Area | What was checked |
| --- | --- |
| Transaction ids | `observe_xid` and reservations across an epoch; `CLOG_ZEROPAGE` of page 0; commit log pages from before the last wraparound in an archive; two-phase file names; `oldestXid` only advances; the epoch of replica feedback |
| Multixacts | The next multixact's offset, id 0 and offset 0 against `RecordNewMultiXact` and `TrimMultiXact`; records out of order and ids that were assigned but never logged; the last, short member segment; skipped truncations |
| Relations | Relation number collisions after an OID wraparound; the order of `log_smgrcreate` and the first page for each caller; images after a drop or a truncation; unlogged relations in `CREATE DATABASE`; each caller of `visibilitymap_clear` |
| Last-written LSNs | Prefetches of a page that is dirty or spilled; a batch's shared `not_modified_since`; the size cache's slow reply; activation of the file cache during a write |
| Replica redo | A reader that races with a skipped block; a slot collision with the record in replay; growth of the startup process's cached sizes |
| B-tree hint images | They are logged under the content lock; replicas ignore `LP_DEAD`; no caller reads a buffer between `XLogBeginInsert` and `XLogInsert` in the GIN and `log_newpage_range` paths |
| Proxy | Syncs during `COPY FROM`, stray and pipelined `CopyDone`, and messages skipped after an error all count toward `08007`; protocol negotiation; repeated start-up parameters |
| S3 | A lost reply to a conditional PUT; 404 for `If-Match`; 409; short and truncated listing pages; per-key errors in a batch deletion; range replies. An empty ETag would drop a signed header, so the write fails instead of becoming unconditional |
| etcd | Each watch starts from a full read; compaction; a frozen or leaderless member; `count` ignores `min_mod_revision`; a repeated compare-and-swap. No lease is used, and no safety rule depends on the controllers' election |
| Files | Short reads and writes; a failed `fdatasync` stops the keeper and is never repeated; the unsynced tail and renames after a kill; layers are verified before upload. io_uring is not used |
| Deletion | Orphans across generations; two members that unlink one layer; a deleted ancestor; a stale owner; delayed split and retire requests; a branch's clipped runs in merges and base runs; the template's race |

## Known and left

- A process that caches a relation's persistence and handles no invalidation (the background writer, until the next
  checkpoint) would treat an unlogged relation as permanent if it got the number of a permanent one that was dropped
  less than 30 s earlier. That needs an OID wraparound that lands on that number. Since this
  finding, every write looks the persistence up again; the case itself has no test.
- etcd 3.4 can omit a deletion from a watch that resumes exactly at the compacted revision. Here the watcher would have
  to lag by a whole compaction interval.
- The condition check runs when a page server creates its first tenant, so it misses a later change of the store.
- After the bucket is replaced by an older copy, the catalog's backup is written again only at the catalog's next change.
  If the secret was rotated in between, an operator must first delete that object (`docs/operations.md`).

## Second reading, after the I/O work

This reading covered the new file cache, the journal's writer thread, history objects, compaction steps and bulk layers,
the repair of a rolled-back bucket, the dropping of uncommitted relations, lazy commit notices, deferred appends and secret
rotation.

| Defect | Effect | Evidence |
| --- | --- | --- |
| `TenantTemplate` cached the template's run | After the bucket was emptied, a new tenant listed layers that existed only in one disk cache. `tenant flush` succeeded, and the tenant was lost with that disk | `test_new_tenant_does_not_refer_to_a_lost_template` failed before the fix. Its first version passed, because the second page server created the tenant |
| `SlotTable` skipped lookups while its used count was 0 | A slot that was being written during the last shrink step kept its page and missed invalidations. Once the cache grew again, a read could return the old version | Reproduced in `SlotTableTest`, not on a cluster |
| The proposer deferred a keeper's whole backlog | One frame of 128 kB per heartbeat hardly exceeds a writer of 1 MB/s, so the third copy could lag for minutes | Reproduced in `DeferralTest` |
| A waiting etcd member kept its accepted connections | A peer's kept-alive connection would have reached the launcher instead of etcd | Reading |

The first two have one cause: a shortcut assumed that a state never returns (a bucket has its template; an empty table has
never been used), and a later feature made it return.

Wrong guesses, each refuted by reading:

| Suspicion | Why it does not happen |
| --- | --- |
| The file cache keeps a copy across a write with the same LSN, and so loses `PD_ALL_VISIBLE` or a sequence's value | Patch 15 advances the heap page's LSN, and a spilled page is always invalidated. Any copy with the same LSN is as good as the page server's |
| Eviction without a WAL flush lets a read miss a change | The read flushes up to the last-written LSN, and a prefetch is checked against that LSN |
| The term-start checkpoint drops a committed relation | Subtransactions, prepared transactions and relation map updates all withdraw theirs |
| The orphan search deletes a layer that only a history object lists | It only proposes candidates; every deletion reads the family's manifests and history objects again |
| Stepwise truncation shortens a file under a reader | It needs a write lease on the unlinked file, which fails while the file is open or mapped. The blob service opens under the key's lock, and a keeper rechecks the segment after its read |
| A reply's payload outlives the channel's buffer | Payloads are copied before each receive and before a close |

## Design review

A commit, a page read and a swap were followed through the code. A search for repeated runs of six lines found only
declarations and constant lists. A search for unreferenced names found one accessor and one field of `ComputeSpec`, both
removed. The agent's and the keeper's settings moved to `options.cc`, as in the other roles. The page server's `FileCache` became
`DiskCache`, its name in the manual, where the file cache is the compute's. The manual had fallen behind on prewarming, the
`hot_pages` format, the keeper's write and the read path.

Left as they are: `sync_task.cc` both uploads and expires, because one coroutine must own the manifest's ETag; and
`compaction.cc` seals and merges, which share their image policy.
