# A proxy delayed a swap for minutes after a network fault had ended

**Found by** an independent tester (a model) of swaps.

**Symptom.** A proxy that had reached no compute waited up to 16 minutes although another candidate had become reachable.

**Cause.** Nothing tested the other candidates while the limit on swaps applied.

**Fix.** The proxy remembers the compute addresses that were silent, and connects to them while it waits. 16 consecutive refusals show that packets pass again,
which exempts that agent from the limit, once until a compute there responds.

**Regression.** The first fix took one refusal for a recovery, any number of times. A firewall's ICMP errors are rate-limited, so a rejected port is silent and refuses in turn:
an independent tester (a model) saw one proxy force 6 to 7 swaps in 80 to 100 s. `test_rate_limited_icmp_errors_do_not_count_as_a_recovery` shows it.

**Cost.** A connection attempt per silent agent and 0.6 s while clients wait. The end of a fault that rejects every connection instead of dropping it is not detected.

**Test.** `test_primary_moves_to_an_agent_that_has_become_reachable` in `tests/integration/proxy/test_unreachable_primary.py`. It failed without the fix.
