# Open: one session's `LOAD 'auto_explain'` affects others

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** With `auto_explain` settings in the database, sessions that had never loaded the library got plans after another one had.

**Cause.** The library counts as stateless, but its executor hooks stay in the pooled backend.

**Failed attempt.** Pinning a session that loads it, unless it is preloaded, fixed that case. But a backend loads a session's libraries before it has that session's settings, so
8 of 9 sessions of a role with `session_preload_libraries=auto_explain` were pinned too, which ends their pooling. That was undone. The pin would have to be decided after the settings are attached.

**Test.** `tests/known_issues/other-sessions-load-activates-auto-explain`, an expected failure.
