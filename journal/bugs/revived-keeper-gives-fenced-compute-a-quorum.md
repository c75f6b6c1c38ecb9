# A revived keeper gave a fenced compute a quorum

**Found by** an independent tester (a model) of the log.

**Symptom.** A frozen keeper was rebuilt under its id on another machine, and then revived in a partition with the old primary.
Two terms acknowledged writes at once.

**Cause.** A keeper that heard of a later incarnation of its own id chose a still later one, and left its logs active. That rule
was meant for an empty disk with a wrong clock. The checks against etcd, the bucket and the peers' markers run once per process, so
nothing showed that the other process had voted meanwhile. The writes to etcd and the bucket did detect it, but were only repeated.

**Fix.** A process that has verified a log or published a marker deactivates every log at once, stores the later incarnation and
exits. The next process starts above that number and runs all checks. Without the stored number, a keeper whose clock is behind
could become active through one peer, hear from the other, and exit again without end.

**Cost.** Two live machines with one id end each other in turn, until the operator stops one. A keeper with a lost disk and a clock
that is behind may exit once. No cost on the commit path.

**Test.** `tests/integration/log/test_keeper_identity.py` failed without the fix, for both sources of the evidence.
`RecoveryTest.KeeperThatHearsOfItsLaterIncarnationRecoversAgain` checks that the log is inactive before the exit.
