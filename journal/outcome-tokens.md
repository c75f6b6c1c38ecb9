# Outcome tokens

**Problem.** A client that loses its connection during an autocommit statement never learns a transaction id.
`baton.get_outcome(token)` must give a final answer, so it has to exclude a transaction that is still on its way:
`aborted` must be stored, durably, even if the caller rolls back. The tag must survive `ROLLBACK TO`, and tagging
is on the write path.

## Where the tag lives

| Option | Verdict |
| --- | --- |
| Insert a row in `tag_transaction`; the unique index makes others wait | `ROLLBACK TO` removes the row and releases the waiters while the transaction can still commit. |
| A WAL record and a shared hash table | Needs its own storage, start-up state and purge on the page server. Unbounded memory. |
| **A lock of the top-level transaction, and a row inserted just before commit** | Chosen. The lock manager provides waiting, deadlock detection and two-phase state. |

The cost is one lock, one index lookup, and one heap and index insertion at commit, with no extra round trip. For a
one-row insert with a 36-byte token it measured 23 to 28 µs of backend CPU (on top of 83 to 107 µs) and 250 bytes
of WAL, in 3 alternating runs of 2,000 commits on a loaded machine.

## Storing `aborted` outside the caller's transaction

| Option | Verdict |
| --- | --- |
| A background worker commits the row | Takes a worker slot and a process start per call, just when hundreds of clients ask after a swap. |
| `heap_insert` with `HEAP_INSERT_FROZEN` | A crash between the heap and the index record leaves a visible row without an index entry. |
| **Insert normally, then freeze the row and flush** | Chosen. One freeze record makes it visible for good; before that it is an ordinary uncommitted row. |

Found by reasoning, before any test: a transaction that purges a committed token, asks for its outcome and rolls
back would leave both a `committed` and an `aborted` row. `get_outcome` therefore refuses to run after a purge in
the same transaction.

## Dumps

As an ordinary extension, `baton` would put `CREATE EXTENSION baton` into every dump, which stock PostgreSQL cannot
restore. Dumping the tokens too would need privileges on the table for the owner, who could then forge verdicts.
The template creates the extension in single-user mode, where object ids stay below 16384. `pg_dump` takes such an
extension for built in and omits it. Omitting the tokens [was a mistake](bugs/dump-turns-committed-token-into-aborted.md).

## Positions

`wait_for_lsn` on a primary first looked like a no-op. It is not: a replica can replay a commit before the
committing backend has woken up and left the process array. Each backend now keeps a counter that is odd while it
commits, and `wait_for_lsn` waits for the odd ones to change.
