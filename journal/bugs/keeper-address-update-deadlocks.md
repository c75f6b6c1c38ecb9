# Two keeper address updates blocked each other

**Found by** an independent tester (a model).

**Symptom.** With one keeper down, the other two restarted at new addresses a few seconds apart. The tenant had no quorum from then on.

**Cause.** The update of the first address is a keeper change, which ends only with an active quorum. No other change of that tenant could begin meanwhile,
and the first keeper polled the second at its old address.

**Fix.** Each step of a keeper change stores a further generation with the same quorums as soon as one of its keepers has registered another address.

That alone left the original case failing: with the primary still running, the proxy's term check kept the old addresses, because it learned
configurations only from the keepers. It now also follows the catalog.

**Cost.** None.

**Test.** `test_second_address_changes_while_the_first_update_lacks_a_quorum` in `tests/integration/log/test_keeper_addresses.py`. It failed without the fix.
`test_open_session_continues_after_all_keepers_have_moved` covers the proxy's part, and failed without that.
