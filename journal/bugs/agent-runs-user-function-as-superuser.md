# An ordinary role became a superuser through the agent

**Found by** an independent tester (a model).

**Symptom.** After a superuser had dropped the database `postgres`, `app` created one with its own schema `baton_agent`. The
agent called that schema's functions as a superuser.

**Cause.** `SavedState` trusted any objects with the expected names.

**Fix.** Before each use it checks that superusers own the schema and the table, and that the functions are those of its C
module. Its session also has `session_replication_role=replica`, so that a trigger which a role with the `TRIGGER` privilege
adds does not fire.

**Cost.** One more small query every 2 s on a running primary. Not measured.

**Test.** `test_agent_does_not_call_functions_of_an_ordinary_role` in `tests/integration/security/test_agent_queries.py`. It
failed without the fix.
