# One tenant's `scram_iterations` blocked its agent

**Found by** an independent tester (a model).

**Symptom.** With `scram_iterations=100000000`, a password rotation stopped the agent for all its tenants. With 600,000, the
proxy refused the right password for a further database.

**Cause.** libpq computed the verifier on the agent's event loop, with the count that the compute reported.

**Fix.** The agent's session has `scram_iterations=4096`, and the agent refuses any other reported count. The passwords that
it sets are random, so more iterations add nothing.

**Cost.** None.

**Test.** `test_rotation_ignores_the_iteration_count_of_the_tenant` in `tests/integration/security/test_agent_queries.py`. It
failed without the fix.
