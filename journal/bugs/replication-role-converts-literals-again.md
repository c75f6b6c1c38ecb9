# Another session's `session_replication_role` changed a prepared literal

**Found by** independent testing.

**Symptom.** After `PREPARE s AS SELECT 'now'::timestamptz`, the value changed whenever a session with another replication role had used the backend.

**Cause.** That setting's assign hook invalidates all plans of the backend, also when the backend switches sessions. This looked like an
invalidation of the statement's objects, after which PostgreSQL converts literals again.

**Fix.** Such a change counts as a `DISCARD PLANS` of another session. No other caller of `ResetPlanCache` depends on a session.

**Test.** `test_now_outlasts_the_replication_role_of_another_session` in `tests/integration/sessions/test_differential.py`.
