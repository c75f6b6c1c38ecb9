# State that PostgreSQL makes durable without WAL

## Problem

Committed sequence values recurred after `ALTER TABLE ... SET LOGGED` and a swap. Stock PostgreSQL has the same window, but
its next checkpoint writes the page and closes it. A compute's checkpoint writes nothing durable, so the window stayed open.

## Audit

The method was to read `CheckPointGuts` and every caller of `GetRedoRecPtr`, `MarkBufferDirtyHint`, `smgrwrite`, `smgrextend`,
`smgrimmedsync`, `FlushRelationBuffers`, `RequestCheckpoint` and `durable_rename` in 17.12.

| State | Finding |
| --- | --- |
| A sequence's `log_cnt` | Wrong after `SET LOGGED`, after an `ALTER SEQUENCE` that rewrites without resetting it (`START WITH`), and in a database that `CREATE DATABASE` copied. Patch 22 resets it in each copy |
| Hint bits, `LP_DEAD`, prune hints, B-tree cycle ids, BRIN's evacuation flag, SP-GiST's page hints | Losing them costs time only |
| Free space maps, fork sizes | Logged by the storage manager |
| Bulk writes that are synced instead of logged | Only with `wal_level=minimal`, which is refused |
| `CREATE DATABASE ... FILE_COPY`, `ALTER DATABASE ... SET TABLESPACE` | Replaced and refused |
| Commit log, multixacts, relation maps, two-phase state, counters | Derived from WAL by ingest |
| `pg_subtrans`, `pg_serial` | Rebuilt or unused after any restart |
| Commit timestamps | Refused |
| Unlogged relations, cumulative statistics | Stock PostgreSQL keeps them only across a clean shutdown |

A check inside `nextval` was considered instead of patch 22: store the low 32 bits of its own record's LSN in the page's
padding, and log again if they differ from the page's LSN. It would cover unknown copies too, but is wrong at every collision.

## Values that a client has received

The first design flushed after a `SELECT` that had fetched a value from the sequence's page. It missed `EXECUTE`, `FETCH`, the
session's cache, `currval`, `COPY`, `setval`, a row read back, an error message, and rows sent before the statement's end. Listing
the ways in which a value can leave was the mistake. Now a backend flushes the WAL that covers its values before it sends any
bytes. This costs nothing in autocommit. In a transaction block, a statement waits for the keepers if the record that covers its
value, one per 33 values, is not yet on a quorum.

## The errors of md.c

| Case | Storage manager |
| --- | --- |
| Read beyond the end, or of a missing fork | Returned zeros; SP-GiST then used a block that was allocated again. Now an error. Checking only pages of zeros avoids a size request per relation on a cold compute |
| The same with `zero_damaged_pages` | Still an error, since writing that block would extend a file but not a remote fork |
| Write beyond the end | Unreachable once such a block cannot be read |
| Creation of an existing relation | The number's allocation already asks the storage manager. A second check in `create_fork` was tried and gave false errors, because the creation is logged first |
| Extension beyond 2^32 - 2 blocks; size of a missing main fork | The same errors |
| Truncation to a larger size | Changes nothing; no caller asks for it |
| I/O errors | `58030` for page servers, and the operating system's error for spill files |
