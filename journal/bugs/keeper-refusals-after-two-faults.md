# Two refusals after faults on two keepers

**Found by** a model's review of the documented limits. Neither was reproduced on a running cluster, and neither is changed.

**A recovery under a lower incarnation.** A keeper recovers a lost disk while etcd is unreachable and its clock is behind. If it restarts before etcd answers, it finds
the lost disk's higher marker there, and recovers again. With a second disk lost by then, the tenant refuses writes. The keeper's state is the same if that marker's
incarnation came after the recovery and acknowledged commits, because the peer that could tell is the one that lost its disk. One keeper of three is then known to be intact, so P4 does
not apply, and accepting writes could break P1. Seed 88046 in [the simulation's journal](../simulation.md) showed it.

**Damage that no digest covers.** Such damage can hide a vote or the end of any log, so all logs of that keeper are stale. On two keepers, that is a lost majority: the third may lack a commit
that only the damaged batches had. P4 requires a refusal there, and `tenant recover` continues from what remains. `DamageTest.CommitThatIsDamagedOnBothKeepersIsNotForgotten` and
`RecoveryTest.DamagedVoteIsNotGrantedAgain` check the refusal.

**The keeper's exit.** A failed sync, or damage in WAL that is not known to be committed, ends the keeper for all its tenants. That revokes acknowledgements that it can no longer
honor. Each tenant loses one keeper of three, which the promises allow; the simulator injects both faults and checks that no new term follows.
