# A drain left no agent for a tenant

**Found by** an independent tester (a model).

**Symptom.** After `node drain` of the only live agent, a suspended tenant refused every connection.

**Cause.** The check for remaining nodes counted dead ones, and the draining agent left the start to its dead successor.

**Fix.** The drain of the last live node of a role is refused while it has tenants. A successor that fails after the drain has
begun still blocks starts until it returns, is replaced, or the drain is canceled.

**Cost.** None.

**Test.** `test_last_live_agent_or_page_server_is_not_drained` in `tests/integration/operations/test_repair.py`. It
failed without the fix.
