# A draining agent refused a tenant that no other agent could run

**Found by** an independent tester (a model) of swaps.

**Symptom.** A suspended tenant did not resume if its only suitable or live agent was draining.

**Cause.** The agent refused whenever the catalog listed another candidate, and the controller never made a draining agent a candidate again.

**Fix.** A draining agent accepts a start once requests have gone on for a second without a primary. The controller adds it to the candidates while no other agent can run the tenant.

**Cost.** Such a resume takes a second longer, and a drained agent that still runs can get a tenant back.

**Test.** `test_draining_agent_resumes_*` in `tests/integration/swaps/test_local_start_failures.py`, and `test_suspended_tenant_resumes_on_a_draining_agent_*` in `test_machine_requirements.py`. They failed without the fix.
