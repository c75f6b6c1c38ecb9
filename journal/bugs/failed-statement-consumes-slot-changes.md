# A failed statement consumed a slot's changes

**Symptom.** `INSERT ... SELECT FROM pg_logical_slot_get_changes(...)` failed with `53100` or `58030`, and no later call returned its 100 changes. So did any other error,
`pg_terminate_backend`, and an error after `pg_replication_slot_advance`. A procedure that committed between two reads lost the first result if its reply was lost.

**Cause.** An abort only kept a clean stop from storing the new position. A commit inside a procedure counted as the delivery of its result.

**Fix.** A backend records each move with its subtransaction, and an abort or the backend's exit moves the slot back to the start of those moves. An advance is such a move too. It releases WAL at the commit if that has no record, and otherwise at the next call.
A procedure's reads end at its next read after a commit, if it returns no row and the proxy has released its notices.

| Option | Verdict |
| --- | --- |
| Let the transaction exceed the quota and wait for page servers | Covers two errors of many, and lets one statement write without limit |
| Move back to the stored position | Repeats results that earlier transactions of the request have committed |
| Revert at every abort | A consumer whose driver or pool rolls back its read-only transactions would get the same changes forever |
| **Revert at every abort but the client's own end of a transaction without an error or a write** | Chosen |

At first, only a transaction id counted as a write. An independent tester (a model) showed that a write to a foreign table has none.

**Cost.** One test of an empty vector per transaction event. A procedure that has sent output waits for one round trip to the proxy per read.

**What remains.** A crash repeats the last result, also if its transaction committed.

**Test.** `tests/integration/compute/test_slot_transactions.py` compares random transactions with a model. `test_quota_errors.py` has the original case.
In one run of PostgreSQL's `test_decoding` suite, only `ddl`, `slot` and `stats` differed, which expect physical slots and a limit of four slots.
