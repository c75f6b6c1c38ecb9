# A stopping agent gave up on frozen keepers

**Symptom.** `node stop` of an agent, while the keepers were frozen for 22 s, reported an unclean stop, and the tenant's unlogged tables were empty.

**Cause.** The drain waits for the flush of the last commit, and the copy of the tables for its own. Both counted that wait as a hang of the compute, after 14.5 s and 5 s. The test hid this with a `hang_timeout` of 60 s.

**Fix.** During the stop of a primary with unlogged relations, the agent queries the keepers. While no quorum answers, neither timeout expires, for up to 5 minutes.

**Rejected.** Waiting while the gateway answers: the stop would never end beside stopped keepers or a hung proposer.

**Test.** `test_stop_waits_for_a_slow_clean_stop`, now with the default timeouts.
