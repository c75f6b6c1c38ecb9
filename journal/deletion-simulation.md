# Simulating the deletion of objects

**Problem.** The code that deletes layers was in no simulation, and its decisions were spread over coroutines.

| Option | Verdict |
| --- | --- |
| Make the whole path a state machine | Done for the owner's decisions, as `ManifestOwner`. Not for `family.cc`, whose scans are loops of requests |
| **Run the blocking code as seeded fibers that interleave at requests** | Chosen for `family.cc`, so that the real code is simulated |

4,500 seeds with two live owners, branches, splits, deletions, retention and ambiguous or delayed PUTs lost no data. They found three leaks:

1. An orphaned history object was never found while the manifest listed no other (20 of 300 seeds). Fixed with one more LIST per acquisition.
2. Three concurrent deleters could each leave a shared layer to another, and then delete the last history object that named it. The family is
   now scanned again before such an object is deleted.
3. If an abandoned branch's `CREATING` manifest and its member object both arrived after its deletion, deletion in that family stopped for good
   (7 of the 4,500 seeds, such as 1983).

| Option for the third leak | Verdict |
| --- | --- |
| Permanent tombstones | Not built: every deleted tenant would leave objects |
| A sweep of the timelines that the catalog lacks | Not built: after a catalog is restored from an older backup, it would delete recoverable branches |
| A deleter removes an old `CREATING` manifest | Not built: a delayed removal could hit the manifest of a split that was repeated |
| **A deleter marks a creation of over 30 minutes as aborted, with a conditional write** | Chosen. The creation fails and may start again |

All 4,500 seeds now pass, with 5% of the deleters considering every creation expired. An object that is written after its timeline's deletion is
[deleted later](bugs/late-put-survives-purge.md). A page server that is frozen until a branch has been abandoned, and then completes it, keeps that branch's layers from deletion.

The default run finds all seven planted bugs. Of six mutations of the production code it found five; it missed the removal of the orphan search's
generation check in 600 seeds, which a unit test covers. The sync coroutine itself, bucket rollback and the merging of history objects are not simulated.
