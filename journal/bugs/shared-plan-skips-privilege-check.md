# A shared plan bypassed privileges and row-level security

**Found by** two independent testers (models).

**Symptom.** A session read a table in a schema without `USAGE`, and got the result of a function without `EXECUTE`, after another
`SET ROLE` or before a `REVOKE` had left the plan in the backend. A policy that called a function labeled `IMMUTABLE`, whose
result is constant for a connection, returned another customer's rows.

**Cause.** Sharing was allowed unless a known reason forbade it. PostgreSQL compares a plan's role only for row-level security, and
checks these two privileges during analysis and planning. A folded function counted as private only if it read a setting
directly, not through a second function's cached plan, and `current_user` never counted.

**Fix.** Each plan has a `SessionStamp`. Another session adopts it only with the same role, search path and settings, and only if
the backend has processed no catalog change since. A plan that folded any function that is not built in is private. The same
mistake was in the type cache (domain constraints) and the relation cache (index and partition expressions): such entries are now
dropped when the backend changes sessions. `DISCARD PLANS` and a repeated `PREPARE` now also give up the session's private plans
in other backends.

**Cost.** After any catalog change, including `ANALYZE` and a temporary table, each backend plans a statement once more. A plan
with a folded user-defined function is made again at each change of sessions. Not measured.

**Test.** `tests/integration/sessions/test_shared_caches.py` compares replies with plain PostgreSQL's, on a primary and a replica.
Without the fix, 22 of its 23 cases failed.
With only the role removed from the stamp's environment, two cases of `test_result_follows_the_settings_of_its_session` failed, and the random
test did not.
