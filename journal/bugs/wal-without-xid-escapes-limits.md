# WAL without a transaction id escaped the quota and the lag bound

**Found by** independent testers (models).

**Symptom.** `CREATE INDEX CONCURRENTLY` on an expression and non-transactional logical messages wrote 100 MB at a quota of 16 MB. With slow page servers they delayed a swap by 20 s.

**Cause.** Only transactions with an id, `VACUUM` and builds of plain indexes counted as writers.

**Fix.** A transaction counts once it inserts any record other than those that reads cause: pruning, hint images and Baton's own records. `pg_logical_emit_message` checks the
quota before it writes (patch 28).

**Failed attempt.** The first version also throttled the copy of unlogged relations in a clean stop, which then stalled and lost them. A further tester (a model)
found that. The agent's sessions are now exempt by their role; `test_copy_of_unlogged_rows_is_not_throttled` failed without that.

**Cost.** Such statements are now throttled like other writers. A single large message can still exceed the quota, and its statement then fails although it was written.

**Test.** `tests/integration/log/test_wal_without_xid.py`. Both cases failed without the fix.
