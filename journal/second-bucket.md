# A copy in a second bucket

**Problem.** The bucket was the only copy of all history. A generic bucket copy is no backup: it can read a manifest before or after
the layers that the manifest lists, and it overwrites the previous manifest before the new layers have arrived.

Only the chosen options were built; the others were rejected by reasoning.

| Question | Option | Verdict |
| --- | --- | --- |
| Deletions during the copy | Join each family as a member that pins its layers | A killed command would pin them until somebody notices, also after a purge |
| | Read the manifest again after a missing object | Chosen. The copy only reads the source. It converges if it is faster than the tenant's compaction, and gives up after 20 rounds |
| Layout | A mirror that a cluster can use directly | 3,000 manifests and the catalog cannot change atomically, and the restored cluster would consume the only backup |
| | Immutable objects and one index | Chosen. A restoration must copy everything once more |
| Recent commits | `tenant flush` | It would seal a small layer for every tenant in every run |
| | Upload the WAL, and replay it at the restoration | Chosen |
| Restoration | The same timelines, with new keepers | The WAL after the backup would differ from what the old cluster wrote under the same keys, which breaks the next incremental run |
| | Undelete each timeline | Chosen. It needed one new request, and keeps the restore points |
| Concurrent runs | A lock with an expiry | A paused run could still delete after the expiry |
| | Fence by the index, and put the run's id into each key | Chosen |

Fencing the index alone is not enough. A branch can list layers that its source had unlinked when the previous run read it, so the next run
may need an object that the previous one is still deleting. The index therefore lists the obsolete keys.

A tenant with a retention of 0 would have expired between being stored as a history and being undeleted. Its old timeline
therefore enters the catalog as the new record's `abandoned_record`, in the write that activates the tenant.

## Measurements

One run on a shared 32-core machine, with two local blob services and 200 tenants, one of them with pgbench's tables at scale 40: the first backup
copied 700 MB in 1.6 s, the second 17 MB in 0.6 s, and the restoration took 3.6 s. Nothing was measured over a network or at a larger size. The command keeps every
object's key in memory.
