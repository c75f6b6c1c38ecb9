# A stopping agent gave up on frozen keepers

**Symptom.** `node stop` of an agent, while the keepers were frozen for 22 s, reported an unclean stop, and the tenant's unlogged tables were empty.

**Cause.** The drain waits for the flush of the last commit, and the copy of the tables for its own. Both counted that wait as a hang of the compute, after 14.5 s and 5 s. The test hid this with a `hang_timeout` of 60 s.

**Fix.** During the stop of a primary with unlogged relations, the agent queries the keepers. While no quorum answers, neither timeout expires, for up to `stop_keeper_timeout` (5 minutes).
Keepers that refuse connections are awaited too, because a restart or a reboot looks like that. The first version took them for stopped.

**What remains.** The rows exist only on the stopping machine, which must be able to shut down. After the timeout the stop is a crash in PostgreSQL's sense, as is a `pg_ctl stop` whose disk does not answer.
It empties unlogged tables, and `node stop` exits with an error.

**Rejected.** Waiting while the gateway answers: the stop would never end beside lost keepers or a hung proposer.

**Test.** `test_stop_waits_for_a_slow_clean_stop`, now with the default timeouts, and `test_stop_waits_for_stopped_keepers`.
