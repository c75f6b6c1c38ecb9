# A zone's loss delayed the exclusion of its keeper (partly open)

**Found by** an independent tester (a model).

**Symptom.** A zone with a keeper and the first etcd member lost power. A second keeper that rebooted 2.1 to 2.5 s later waited for that zone, in 6 of 31 attempts.

**Cause.** A request to the dead member takes 1 s to time out, and an idle keeper sent its first one up to 1 s after the loss. The exclusion waited for that request.

**Fix.** A keeper writes a marker as soon as a peer has left a request unanswered for 100 ms, so the timeout overlaps the 1.2 s of silence. In 12 losses each, the slowest
exclusion took 2.15 s before and 1.82 s after, on a busy machine.

**Open.** If the lost member was the leader, etcd accepts no write for 1 to 2 s, and one that was forwarded to it must time out. An exclusion that only the bucket lists is
[unsafe](keeper-states-that-no-witness-can-tell-apart.md), and a shorter election timeout would cause elections on slow disks. `baton node confirm-disk` ends the wait.

**Cost.** One more sync and one more write to etcd for each slow answer of a peer.

**Tests.** `RecoveryTest.IdleKeeperWritesToEtcdOneSecondBeforeItExcludesAPeer`. `zone-loss-delays-keeper-exclusion` in `tests/known_issues` loses the leader.
