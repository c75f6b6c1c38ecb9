# An older copy of etcd reopens a released exclusion (open)

**Found by** the design's [list of limits](../keeper-exclusions.md#limits). An independent tester (a model) reproduced it.

**Steps.**

1. Keeper A dies. B excludes it, C certifies that, and etcd is copied.
2. C is paused and A returns. B releases the exclusion in etcd alone, and acknowledges a commit together with A.
3. A, B, the agents and the page servers are killed before the commit is uploaded. B loses its disk, and etcd is restored from the copy.
4. C resumes, and every node but A starts.

**Symptom.** B recovers from C alone. The tenant serves reads and writes without the commit, also with default settings. When A returns, the log is reported as diverged,
and `baton tenant recover` keeps the history without the commit. B's next write to etcd does not limit the window, because B is dead during the restore.

Without the restore of etcd, B waits for A and nothing is lost. The same holds if C is killed instead of paused, because C then needs a peer that is not stale.

**Cause.** `LogProver::check_exclusion` takes an exclusion that etcd lists for one that was never released. The catalog's lineage covers only changes of tenants,
so no node rejects a copy that lacks only writes of witness records.

**Fix.** None. Neither of these options has been tried:

| Option | Effect |
| --- | --- |
| Unless C has revoked its certificate, B also records the release in object storage before it forms a quorum with A. A recovery with a certificate requires that record to be absent | Preferred: the loss then needs an older bucket too. Such releases and recoveries wait during an outage of object storage |
| The release writes a key of the catalog's lineage | Any node that has seen the release rejects the copy. But B can read etcd before that, and no such node may be running |

**Test.** `tests/known_issues/test_open_keeper_bugs.py`, which still fails. Its first version lost nothing, because C read the commit from its socket buffer when it resumed.
