# An older copy of etcd reopens a released exclusion

**Found by** the design's [list of limits](../keeper-exclusions.md#limits). An independent tester (a model) reproduced it.

**Steps.**

1. Keeper A dies. B excludes it, C certifies that, and etcd is copied.
2. C is paused and A returns. B releases the exclusion in etcd alone, and acknowledges a commit together with A.
3. A, B, the agents and the page servers are killed before the commit is uploaded. B loses its disk, and etcd is restored from the copy.
4. C resumes, and every node but A starts.

**Symptom.** B recovers from C alone. The tenant serves reads and writes without the commit, also with default settings. When A returns, the log is reported as diverged,
and `baton tenant recover` keeps the history without the commit. B's next write to etcd does not limit the window, because B is dead during the restore.

Without the restore of etcd, B waits for A and nothing is lost. The same holds if C is killed instead of paused, because C then needs a peer that is not stale.

**Cause.** `LogProver::check_exclusion` took an exclusion that etcd lists for one that was never released. The catalog's lineage covers only changes of tenants,
so no node rejects a copy that lacks only writes of witness records.

**Fix.** The bucket lists each keeper's open exclusions too. A certificate counts only if both lists have its exclusion, and a release without the third keeper
removes it from both. The loss now needs older copies of etcd and of the bucket, both from the time of one exclusion.

| Option | Result |
| --- | --- |
| A second list in the bucket | Chosen. An empty or wrong bucket proves nothing, and each keeper has one object |
| A tombstone in the bucket for each release | Needs no conditional write, but tombstones accumulate, and an empty disk cannot restore its exclusions from them while etcd lacks those |
| The release writes a key of the catalog's lineage | Any node that has seen the release rejects the copy. But B can read etcd before that, and no such node may be running |
| The exclusion names etcd's Raft term, which a restore changes | `etcdctl snapshot restore` starts the terms again, so the same term can recur |
| C must have followed etcd without interruption | Fails whenever B's machine also runs an etcd member, or B and C lose power together |

**Cost.** One GET per keeper start, and one GET and PUT when an exclusion begins or ends. During an outage of object storage, two cases that already have two failed
keepers now wait for it or for the missing keeper: a reboot or a lost disk beside a dead keeper, and a keeper that was excluded before the outage and returns after a second one has died.

The first version also excluded keepers during the outage, and listed them in the bucket later. Such an exclusion could help no recovery, but still blocked that quorum. Releasing
all exclusions when the bucket fails was rejected: a reboot during the outage would then wait for the dead keeper instead of the bucket.

**Tests.** `test_keeper_restored_etcd.py`; `RestoredEtcdTest`; the simulation's `fault_restored_etcd`, with a planted bug; and `ETCD_RESTORE` in the model, which
loses a commit with `WITHOUT_BUCKET`. The first version of the cluster test lost nothing, because C read the commit from its socket buffer when it resumed.
