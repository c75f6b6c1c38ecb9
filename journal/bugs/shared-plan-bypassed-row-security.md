# A shared plan bypassed row-level security

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** After one cascading `DELETE` had fired a trigger, new connections that called the trigger's function read every customer's rows of a table with
`FORCE ROW LEVEL SECURITY`.

**Cause.** A foreign key's action is exempt from forced row-level security, so the function's query was analyzed without the policy. The hash that decides
whether another session may adopt a plan omitted the security context.

**Fix.** The hash covers the security context. PostgreSQL itself keeps such a plan for the session that built it, and a pooled session can build its plan anew
on any backend. Patch 76 therefore also invalidates the plan when it is used outside a foreign key's action.

**Failed attempts.** None.

**Cost.** A function that is called both inside and outside such actions is planned more often. Not measured.

**Test.** The two tests of row security in `tests/integration/sessions/test_plan_inputs.py`. Both failed without the fix.
