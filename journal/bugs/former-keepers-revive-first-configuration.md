# Former keepers with empty disks formed a second quorum

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** A keeper was shut down in generation 1 of a log. The log moved to other keepers, and the two other former members got empty
disks. When the first keeper returned without etcd, both created the log again, empty and active. On a running cluster, an agent that had returned with it
then won two terms on these keepers. Its computes did not become ready, so no client got a wrong answer. In that run, each of the two keepers was restarted 66 times after it had lost its disk,
and the other agent, proxy and page server were stopped.

**Cause.** `Membership::apply_configuration` took any generation-1 configuration for an unknown log as proof that the keeper had merely
missed the creation. A keeper that has left the log knows better only by its tombstone, which it loses with its disk. The returning keeper's old
disk marker usually hid this, because it made both disks stale once.

**Fix.** Only the keeper's own catalog, which was read from etcd after the disk's loss, makes it a founding member. A peer's or a writer's generation 1 for an unknown log is ignored
once the keeper has checked its disk against the catalog; before that, it creates a log that must recover. The creation of a tenant and `catalog restore` reach a keeper as before. No message changes.

**Cost.** A keeper that missed a log's creation joins it only once its catalog has the tenant, not at a peer's or a writer's first message. Without etcd it [gets the catalog from other nodes](keeper-without-etcd-never-joins-new-log.md).

**Test.** `FormerMembersWithEmptyDisksDoNotReviveFirstConfiguration` in `src/keeper/recovery/membership_test.cc`, which failed without the fix. With the fix, the
run on a cluster ended with `no quorum of keepers`; it takes two minutes and is not in the suite.
