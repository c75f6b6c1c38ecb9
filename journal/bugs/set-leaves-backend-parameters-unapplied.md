# `tenant set` left the parameters of the backend contexts unapplied

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After `tenant set log_connections=on`, new sessions had `off`.

**Cause.** PostgreSQL changes the six parameters of the contexts `backend` and `superuser-backend` only in new backends, and reports no pending restart. Pooled backends stay.

**Fix.** The agent treats a change of one as a pending restart.

**Cost.** Such a change makes a planned swap and restarts the replicas.

**Test.** `test_pooled_backends_get_a_parameter_of_the_backend_context` in `tests/integration/tenants/test_restarting_settings.py`. It failed without the fix.
