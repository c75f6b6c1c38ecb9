# `tenant set` did not wait for the primary of a former candidate

**Found by** an independent tester (a model), in the area of management.

**Symptom.** While a move waited for a pinned session, the old password and the old settings were in effect after the command had succeeded.

**Cause.** Only the candidates and the replicas' agents were asked.

**Fix.** After these have confirmed, the controller reads the writer from the keepers and asks its agent too. Without a quorum it asks all live agents.

**Cost.** One more round trip to the keepers per `tenant set`, or up to 3 s without a quorum.

**Test.** `test_change_reaches_the_primary_of_a_former_candidate` in `tests/integration/tenants/test_confirmed_changes.py`. It failed without the fix.
