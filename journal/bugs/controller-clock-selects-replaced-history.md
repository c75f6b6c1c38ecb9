# A controller's wrong clock selected a replaced history

**Found by** an independent tester (a model), in the core.

**Symptom.** With the clock a minute ahead, `tenant restore --at TIME` returned the history that an earlier restore had discarded.

**Cause.** `TIME` is compared with commit records, which a compute dates, but also with each timeline's creation time, which the controller dated.

**Fix.** A timeline's creation time is on the clock of its preferred agent, which the controller knows from its probes. The check for a future point uses the cluster's time.

**What remains.** If the agents' own clocks differ, a time is as ambiguous as after a failover of PostgreSQL.

**Cost.** None.

**Test.** `test_controllers_clock_does_not_select_among_replaced_histories` in `tests/integration/tenants/test_clock_offsets.py`. It failed without the fix.
