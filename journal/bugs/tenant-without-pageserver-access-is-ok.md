# A tenant whose agents reached no page server was `ok`

**Found by** an independent tester (a model), on health and the console.

**Symptom.** Its reads failed for 40 s while `status` showed no problem.

**Cause.** Health used only the command's own view of the page servers. The agent knew, but told only a successor.

**Fix.** After 10 s without access, the agent reports the error, and the tenant is `unavailable`. An overloaded page server does not count.

**Cost.** Not measured.

**Test.** `test_tenant_whose_agents_reach_no_pageserver_is_unavailable` in `tests/integration/operations/test_tenant_health.py`.
Seen to fail without the fix.
