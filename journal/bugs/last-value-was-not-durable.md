# `last_value` showed values that recurred

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A scan of a sequence and `pg_sequences` showed 101. After a crash, `nextval` returned 101 to another transaction.

**Cause.** Only `nextval` and `setval` made a reply depend on the sequence's WAL record.

**Fix.** The replies of a transaction that scans a sequence or calls `pg_sequence_last_value` depend on the current insert position.

**Failed attempts.** None.

**Cost.** Such a read can wait for one flush. Not measured.

**Test.** `test_last_value_waits_for_the_record_that_covers_it` in `tests/integration/sessions/test_unflushed_values.py`. It failed without the fix.
