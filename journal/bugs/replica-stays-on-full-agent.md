# A replica stayed assigned to an agent that could not start it

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** With one of three agents at `max_computes`, a replica there neither started nor moved, and its clients got `57P03`.

**Cause.** A full agent leaves a primary's start to the other candidates, but a replica has one agent, and the controller did not know that it was full.

**Fix.** An agent reports with its traffic that it has no slot, port or memory left. The controller asks full agents for their computes, moves each replica that one of them
lacks to an agent with room, and selects a full agent for a replica only if all are full.

**Cost.** The move takes up to one round of the traffic, by default 10 s. Agents of 0.2.0 never count as full.

**Test.** `test_replica_leaves_a_full_agent` in `tests/integration/tenants/test_agent_capacity.py`. It failed without the fix.
