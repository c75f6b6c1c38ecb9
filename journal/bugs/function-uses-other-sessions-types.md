# A PL/pgSQL function kept another session's types, casts and string syntax

**Found by** two independent testers (models).

**Symptom.** With one schema per customer, a function with a `%TYPE` variable stored 12.000 for 12.345. After a migration, new
connections still used the old column type, enum value or cast. A client with `standard_conforming_strings=off` changed the meaning
of a literal for all others.

**Cause.** PostgreSQL never compiles a function again for these changes, because a new connection has empty caches. Pooled backends
gave a compiled function to every session with the same two PL/pgSQL settings, and did not check the cache of casts at all.

**Fix.** Compiled functions and casts have the same `SessionStamp` as [plans](shared-plan-skips-privilege-check.md). A function with a
variable of the type `record` is private, because the first value of that variable decides the types in its plans. This replaced
the search for objects that hide others, which covered one kind of catalog change.

**Cost.** A function is compiled again after a catalog change, and whenever sessions with different roles, search paths or settings
alternate on a backend. One with a `record` variable is compiled at each change of sessions. Not measured.

**Test.** `tests/integration/sessions/test_shared_caches.py`. Without the fix, its cases for `round_total`, `get_recipient`,
`read_record`, `remove_digits`, `rank_open` and `get_label` failed.
With only the search path removed from the stamp's environment, five tests failed, including
`test_random_sessions_and_catalog_changes_get_equal_replies` on the primary and on the replica.
