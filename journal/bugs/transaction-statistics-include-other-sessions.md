# The `pg_stat_xact_` views showed other sessions' counts

**Found by** a model's code review.

**Symptom.** Under load, the views included scans, rows and calls of other sessions.

**Cause.** They read a backend's unreported counts, and a busy backend does not report at each change of sessions.

**Fix.** Each entry saves its counts when a new session first uses it, and the views subtract them (patch 81).

**Cost.** One comparison per opened relation. Not measured.

**Test.** `test_transaction_statistics_omit_other_sessions` in `tests/integration/sessions/test_differential.py`. It failed
without the fix.
