# Relations of interrupted transactions

**Problem.** A transaction that is open at a swap writes no abort record, so the tables and indexes that it created
stayed on the page servers. Stock PostgreSQL leaks such files at a crash, but swaps are routine here.

| Option | Outcome |
| --- | --- |
| A worker lists each database's relations and drops those missing from `pg_class` | Rejected: it needs a new request, a connection to every database, and a correct answer to concurrent rewrites, where a mistake deletes data |
| Ingest notes the transaction of each creation, and drops what is still open at the next term's first checkpoint | Chosen: deterministic, no new record, and it covers branches too |

Every doubt resolves towards a leak. A creation without a transaction id is not tracked, and neither is a further fork of an
existing relation. A relation map update takes effect without a commit, so it ends the tracking for its database.

`CREATE INDEX` creates its storage before it has a transaction id, so the first version still leaked indexes. Assigning the
id in the storage manager came too late, after the record; the patch of `RelationCreateStorage` now does it.

## Their locks on replicas

A fault run had a replica read that took 15 s. A standby releases the locks of a crashed primary's transactions only if they precede the
oldest prepared transaction, so an interrupted `TRUNCATE` blocked readers until that transaction ended. Patch 44 releases all but the
prepared transactions' locks at a term's first checkpoint. Calling `StandbyReleaseOldLocks` with the next transaction id would be
shorter and wrong: it recognizes a prepared transaction by a state file that a standby may not have written yet, and never its
subtransactions.
