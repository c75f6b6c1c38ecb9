# A keeper answered for the one whose address it had taken over

**Found by** an independent tester (a model).

**Symptom.** A lagging keeper restarted at the address of a keeper that was down. An empty keeper then recovered from it alone, and the two served 1 of 31
acknowledged rows. When two keepers exchanged their addresses, the tenant had no quorum although every node was up.

**Cause.** Polls and WAL fetches between keepers named no recipient, so each answer counted for the peer that was expected at that address. A watch stream
stayed connected to an address whose keeper had changed: it dropped every state for its wrong id, but the pings were answered.

**Fix.** Both requests name their recipient, and another keeper refuses them. A watch stream closes when a state names another keeper, and reconnects to
the address of the latest configuration. Elections, writers and the proxy's term check already compared the ids.

**Cost.** None. The protection starts once both keepers are upgraded.

**Test.** The first two tests of `tests/integration/log/test_keeper_addresses.py`. Both failed without the fix.
