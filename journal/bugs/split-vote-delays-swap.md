# A split vote waited for a dead keeper

**Found by** an independent tester (a model).

**Symptom.** With one keeper down, two candidates got one vote each. Both waited 16 s, and split the vote again.

**Cause.** An election was lost only once a quorum was impossible, and its timeout doubles with each failed start. The random delay before the next attempt was
below 100 ms whatever the round trip.

**Fix.** A vote is lost 1 s after the first refusal by a keeper that has promised the term to a rival. The random delay doubles with each lost election, up to 800 ms.

**Failed attempts.** At first any refusal started that second. A keeper that always refuses, such as a full one, beside one that syncs in over 1 s, then lost
every election. A further tester, a model, saw that in the code.

**Cost.** A candidate gives up a contested vote that a keeper slower than 1 s would have decided.

**Test.** `ElectionTest.LosesASplitVoteWithoutTheThirdKeeper` in `consensus_test`. It failed without the fix. `WaitsForASlowKeeperAfterARefusalWithoutARival` covers the other refusals.
