# A crash lost acknowledged changes that need no transaction id

**Found by** an independent tester (a model).

**Symptom.** After a crash within about 100 ms of the reply to `pg_replication_origin_advance`, the same session read the earlier position. `heap_force_kill` was lost likewise.

**Cause.** Without a transaction id there is no commit record, so the reply did not depend on the statement's WAL. PostgreSQL commits these asynchronously too, but disconnects its clients at a crash.

**Fix.** An origin's record is flushed before the position is visible, because a rollback keeps it too. A transaction without an id that has called a function with outside effects
makes its reply depend on its WAL.

**Cost.** One round trip to the keepers for each such call; not measured.

**Test.** `tests/integration/compute/test_effects_without_commit_record.py`. The origin and `heap_force_kill` failed without the fix; `pg_logical_emit_message` did not.
