# `tenant recover` gave lost transactions false outcomes

**Found by** reading the code beside that of `backup restore`.

**Symptom.** After `tenant recover --accept-data-loss`, a lost transaction's id was assigned again, so `pg_xact_status` returned another
transaction's outcome. Its token read as `aborted`, although the client may have seen the commit.

**Cause.** Only a restoration from a backup set `baton.data_lost_after`.

**Fix.** A recovery stores that setting in the transaction that replaces the timeline.

**Test.** `test_transactions_that_a_recovery_loses_get_no_false_outcome` in `tests/integration/operations/test_disaster_recovery.py`.
