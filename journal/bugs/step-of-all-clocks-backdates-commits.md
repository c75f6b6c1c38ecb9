# A step of all clocks backdated commits

**Found by** an independent tester (a model) of [the fix](agent-clock-makes-restore-drop-later-commits.md) that caused it.

**Symptom.** For about 2 s after a step of all clocks, as at the end of a system suspend, commits kept the earlier time. A restore point within that step included them.

**Cause.** The primary compared its stepped clock with a median from before the step, and took its own clock for the wrong one.

**Fix.** The median carries the local clock's offset from the monotonic time. If that offset has since changed by more than 5 s, and the local time
contradicts the median, a transaction record waits for a new median. The agent probes again within 1 s of such a step, and publishes no median that contains an earlier reading.

**Rejected.** `CLOCK_BOOTTIME` covers a suspend, but neither a step by a time service nor every pause of a virtual machine.

**Failed attempt.** At first each record had its own timeout. An independent tester (a model) showed that every commit then took 8 s beside a frozen agent. The first
timeout now ends all waits. `test_step_of_the_clock_beside_a_frozen_agent_delays_only_one_commit` failed on that version.

**Cost.** After a step of its machine's clock by more than 5 s, a primary's commits and aborts wait for up to 2.5 s, once. The wait ends after 8 s if the agent is stalled, and the earlier median then counts.
`ComputeSpec` has one more field.

**Test.** `test_commit_after_a_step_of_all_clocks_has_the_new_time` in `tests/integration/tenants/test_clock_offsets.py` failed without the fix.
