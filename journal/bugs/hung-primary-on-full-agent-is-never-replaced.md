# A hung primary on a full agent was never replaced

**Found by** an independent tester (a model) of swaps.

**Symptom.** With no free compute port on its agent, a primary with stopped backends kept its term beside an idle candidate.

**Cause.** The health probe asked only its own agent for the replacement. That start failed before its election, so no other candidate acted.

**Fix.** If the local start fails, or has no term after `start_timeout`, and the primary still hangs, the agent asks the successors. A restart for a setting does so
if the agent lacks the resources.

**Cost.** None known.

**Test.** `test_agent_without_a_free_port_asks_a_successor_for_the_replacement` in `tests/integration/swaps/test_local_start_failures.py`. It failed without the fix.
