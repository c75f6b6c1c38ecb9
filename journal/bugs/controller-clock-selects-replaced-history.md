# A controller's wrong clock selected a replaced history

**Found by** an independent tester (a model), in the core.

**Symptom.** With the clock a minute ahead, `tenant restore --at TIME` returned the history that an earlier restore had discarded.

**Cause.** `TIME` selects a timeline by its creation time, which one controller's clock gave.

**Fix.** A restored timeline has the cluster's time, on which most nodes agree, as every other timeline does.

**Rejected.** The clock of the preferred agent dates the commits, but if it is wrong during a restore, it selects the replaced history in the same way.

**What remains.** A controller whose clock is wrong knows the cluster's time only to within its probes' latency, and keeps a clock that is within 0.1 s of it. Each commit has its
agent's time, as in PostgreSQL, and a `TIME` that was read from a wrong clock selects the timeline of that time in the cluster.

**Cost.** None.

**Test.** `test_controllers_clock_does_not_select_among_replaced_histories` in `tests/integration/tenants/test_clock_offsets.py`. It failed without the fix.
