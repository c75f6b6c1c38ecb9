# After a clean reboot with etcd, two intact keepers await the third (open)

**Found by** an independent tester (a model) of [the fix](restored-etcd-vouches-for-restored-keeper.md) that causes it.

**Symptom.** A machine with a keeper and the only etcd reboots as planned while another keeper dies, or all machines reboot and
one stays down. No write succeeds until the third keeper returns, or an operator runs `baton node confirm-disk`. 0.2.0 served.

**Cause.** Only a peer whose connection to etcd has outlasted the shutdown can confirm etcd's marker of it.

**Failed attempt.** A stopping keeper listed its shutdown in the bucket, and the next process took a listing that was still there as the
confirmation. In return, that process activated no log until it had replaced the listing or reached all voters. Spin found no loss in 32 million
states, and both scripts passed. It was undone, because a loss is worse than a wait:

- An independent tester (a model) lost a commit by restoring one machine with a keeper, etcd and the blob service. The model never restored the bucket.
- That tester also lost one if the machine had run 0.2.0 in between, which does not replace the listing.
- A plain restart beside a dead keeper waited if the bucket failed in between.

A witness separates a reboot from a restore only if it cannot be restored with the keeper, and nothing tells a keeper that of its bucket.

**Why no rule can serve both cases.** All machines stop cleanly, and one machine holds keeper B and every store. In the first history, A and B start without C. In the second, B's machine
is copied, B and C start without A and commit, C dies, the copy is restored, and A and B start. A and B then have the same state in both. A rule that serves in the first history also lets B and C
commit in the second, and then loses a commit that C's intact disk has. If A ran throughout, the same holds with A cut off from the others in between.

**Rejected, by argument only.** Excluding a keeper as part of its clean stop. Every backup of the stopped machine would then hold an open exclusion, which its restore reopens if the bucket is on that machine.

**Tests.** `keeper-death-during-reboot-of-etcd-machine-stops-tenant` and `clean-reboot-of-all-machines-awaits-third-keeper` in `tests/known_issues`.
`test_clean_shutdown_in_an_older_copy_of_etcd_proves_no_disk` in `tests/integration/log/test_keeper_restored_etcd.py` also restores the bucket.
