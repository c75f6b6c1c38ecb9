# Another session's `session_replication_role` changed a prepared `'now'`

**Found by** an independent tester (a model).

**Symptom.** A prepared statement converted its literals again after another session had set `session_replication_role`.

**Cause.** That setting's assign hook discards all plans of the backend. The session then took its discarded plan for one that a dedicated
backend would have lost too. The hook also runs when a backend switches between sessions with different values.

**Fix.** A session's own change counts as its `DISCARD PLANS`. A change during a switch gives the new session another cache owner id, so it
rebuilds its plans from its [literal records](../literal-values.md). `ResetPlanCache` has no further caller outside `DISCARD` and shared invalidations.

**Test.** `test_only_the_own_replication_role_renews_literals` in `tests/integration/sessions/test_differential.py`.
