# A session's encoding changed after `tenant set`

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** After `tenant set client_encoding=LATIN1`, an open UTF-8 session stored `Ã©` for `é`.

**Cause.** PostgreSQL applies this parameter only to new backends, and a session has the default of whichever backend runs it.

**Fix.** `tenant set` refuses to change it. It can be set at the creation, or with `ALTER DATABASE` and `ALTER ROLE`, which apply at a login.

**Cost.** A value that a tenant already has cannot be reset, only overridden in those ways.

**Test.** `test_ambiguous_arguments_change_nothing` in `tests/integration/operations/test_arguments.py`. It failed without the fix.
