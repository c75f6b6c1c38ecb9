# Another session's library removed a custom parameter

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A session set `hnsw.custom` and `pg_trgm.custom`, and another one used those extensions. The first parameter was then null, and a parallel query failed with `42602`.

**Cause.** A reserved prefix applies only to the sessions that have used its library, which was found by the prefix's name. That missed the two prefixes of pgvector.
A parallel worker loads all libraries of its leader's backend, and enforced every prefix.

**Fix.** Those prefixes belong to `vector`, and a worker enforces no prefix.

**Failed attempt.** Another independent tester (a model) showed that a session's own first use of pgvector then kept a misspelled parameter, which is fixed. It also found the original
bug for `auth_delay`, and for a function's `SET` clause in a worker.

**Open regression.** A worker now accepts a `SET` clause that PostgreSQL refuses (`tests/known_issues/parallel-worker-accepts-reserved-prefix`). That is preferable to failing a valid query.

**Remainder.** A library in `baton.stateless_libraries` whose prefix differs from its name still removes such parameters.

**Cost.** None.

**Test.** `test_library_of_another_session_keeps_a_parameter_with_its_prefix` in `tests/integration/sessions/test_setting_switch.py`. Each case failed without the fix.
