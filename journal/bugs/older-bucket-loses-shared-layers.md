# A shard was not repaired from another shard's copy

**Found by** reading the code; reproduced by an independent tester (a model).

**Symptom.** The bucket was replaced by a copy from before a split, and both page servers of shard 1 lost their disks. Shard 0 uploaded the layers
that both had inherited, but shard 1 stayed unreadable.

**Cause.** A repair had two sources: the node's own disk, and the WAL. A node with an empty disk did not even know which layers its shard had listed.

**Fix.** Any object with the same layer id is now a source, and a node that cannot finish a repair uploads the layers that it has. A shard without
WAL looks in its family's manifests for runs that are also its own content, which includes those that a branch has inherited from it.

| Choice | Why |
| --- | --- |
| A layer's first name proves whose pages it has | A repair renames layers, so `original_key` keeps it. Uploading under the old prefix would race with the deletion of the split's ancestor |
| A seal marks its layers if it ignored no key of another shard | Without that, one run of the script ended 576 bytes of WAL short: an idle tenant had logged them after the split, and the keepers had trimmed them |
| The layers are copied | Only a `CREATING` member may start to list a relative's objects; an active one would race with that relative's deletions |
| A repair also uploads cached shared runs before its own last base run | That base run has only the repairing shard's pages |
| A sharded flush tries again 5 s after `DATA_LOSS` | The same flush is what makes the other shard upload |

**Not repaired.** A merge of runs from both sides of a split drops the other shard's pages, so no copy is left. A branch without a manifest and without
a disk is not derived from its source again. Runs in a relative's history objects are not searched.

**Cost.** By count: one more GET and one listing per shard and flush.

**Tests.** `SharedRunsTest` in `restoration_test.cc` generates 40 histories of splits and branches.
`test_shard_without_a_disk_is_restored_from_the_layers_of_another_shard` runs a cluster. Its first version also lost the WAL after the split, and
assumed that an idle tenant changes no page. That failed in about one run of six: the one that was examined had logged 8 kB, and the flush reported the loss.
