# A writer never used a keeper again that had lost a vote

**Found by** the simulator, at seed 3701.

**Symptom.** After a keeper's death, a running primary committed nothing, although the other two were active in its term.

**Cause.** A candidate that won no quorum had raised one keeper's term. The writer stopped sending to that keeper for good. The keeper then lost
that vote with its disk and recovered in the writer's term, so it was no reason for an election either.

**Fix.** The writer asks again on each new connection. The keeper still refuses it if the higher term remains.

**Cost.** One request per connection.

**Test.** `ProposerTest.AttachesAgainToKeeperThatHasLostAHigherTermWithItsDisk`. `simulate --seed 3701` failed without the fix. It was not reproduced on a running cluster.
