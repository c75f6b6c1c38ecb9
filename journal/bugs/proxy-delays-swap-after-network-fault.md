# A proxy delayed a swap for minutes after a network fault had ended

**Found by** an independent tester (a model) of swaps.

**Symptom.** A proxy that had reached no compute waited up to 16 minutes although another candidate had become reachable.

**Cause.** Nothing tested the other candidates while the limit on swaps applied.

**Fix.** The proxy remembers the compute addresses that were silent, and connects to them while it waits. A refusal proves that packets pass again,
which exempts that agent from the limit.

**Cost.** A connection attempt per silent agent and 0.6 s while clients wait. The end of a fault that rejects connections instead of dropping them is not detected.

**Test.** `test_primary_moves_to_an_agent_that_has_become_reachable` in `tests/integration/proxy/test_unreachable_primary.py`. It failed without the fix.
