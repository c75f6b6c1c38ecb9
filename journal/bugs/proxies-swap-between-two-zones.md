# Two proxies moved a primary between their zones and never to the third

**Found by** an independent tester (a model) of deployments.

**Symptom.** After the link between two zones failed, one proxy had no primary for 30 s, 60 s and so on, although both reached the third candidate.

**Cause.** Each proxy asked the first candidate that did not run the primary.

**Fix.** A proxy asks the candidate that ran the primary least recently. The limit on its swaps does not apply to a candidate that has not been tried since the first failure.

**Cost.** At most one more swap per candidate and proxy.

**Test.** `test_primary_moves_to_the_candidate_that_both_proxies_reach` in `tests/integration/proxy/test_unreachable_primary.py`. It failed without the fix.
