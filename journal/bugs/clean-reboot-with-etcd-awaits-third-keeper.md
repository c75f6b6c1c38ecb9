# After a clean reboot with etcd, two intact keepers awaited the third

**Found by** an independent tester (a model) of [the fix](restored-etcd-vouches-for-restored-keeper.md) that caused it.

**Symptom.** A machine with a keeper and the only etcd rebooted as planned while another keeper died, or all machines rebooted and
one stayed down. No write succeeded until the third keeper returned. 0.2.0 served.

**Cause.** Only a peer whose connection to etcd had outlasted the shutdown could confirm etcd's marker of it.

**Fix.** A stopping keeper lists its shutdown in the bucket, and then records that in its journal. The next process takes a listing that
is still there as the confirmation. In return, a process whose journal has that record activates a log only once it has replaced the
listing, or all voters have stored its incarnation. So no incarnation acknowledges anything that a restored copy cannot learn of.

**Failed attempts.**
- A marker in the bucket that no start awaits loses a commit in the model: `WITHOUT_UNLISTING`.
- So does a listing that the journal has not recorded, such as a write that takes effect after its timeout: `WITHOUT_SHUTDOWN_ON_DISK`.
- The first version made every log await the bucket. A spare that was started during an outage could then not replace a dead keeper.

**Cost.** One GET and one PUT at each shutdown and at the next start. A shutdown waits up to 1 s for a silent bucket. If the bucket
fails between a keeper's shutdown and its start while a peer is down, that keeper waits for either; 0.2.0 served. One of the two
waits is unavoidable: the commit of a start that reaches neither is on one other keeper alone.

**Tests.** `test_keepers_that_stopped_before_a_reboot_with_etcd_serve_beside_a_dead_one` in
`tests/integration/log/test_keeper_restored_etcd.py` failed without the fix. `RecoveryTest.ListedShutdown*` and `RestoredMachineTest` run
the rules on simulated keepers, and `LISTED_SHUTDOWN` in `spec/witnesses.pml` has no counterexample in 32 million states.
