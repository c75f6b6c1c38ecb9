# `tenant queries` omitted the statements of a former candidate

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After a drain, the statements that had run on the drained agent disappeared from the list.

**Cause.** The controller asked only the tenant's current agents.

**Fix.** It asks every live agent.

**Cost.** One request per agent and list.

**Test.** `test_statements_of_a_former_candidate_are_listed` in `tests/integration/tenants/test_usage_accuracy.py`. It failed without the fix.
