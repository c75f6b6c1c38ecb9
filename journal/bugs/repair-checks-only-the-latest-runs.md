# The repair of a bucket checked only the latest runs

**Found by** an independent tester (a model), in the page store.

**Symptom.** After the bucket was replaced by an older or incomplete copy, `tenant flush` succeeded although restore points lacked layers. A deletion that was in transit during the replacement had the same effect.
No replica started from a checkpoint before the last base run. A missing snapshot together with one missing layer made all history unusable.

**Cause.** Repairs and flushes considered only the runs from the last base run on, and a manifest was readable either whole or not at all.

**Fix.** `select_intact_runs` computes the chains of runs that have all their layers, and three callers share it:

- A repair uploads every chain that the page server has, so a merged run replaces its deleted inputs.
- `tenant flush` checks all runs and history objects. It uploads what the owner or a follower has cached, and fails for positions that neither runs nor archived WAL reach.
- A branch checks the layers that it inherits. It starts from earlier runs and replays the WAL, also without the snapshot, or it is refused.

**What remains.** A branch between the copy and the repair, except at a sealed position, needs WAL that may be lost; the flush [prints that range](flush-is-silent-about-lost-wal.md). A deletion in transit cannot be prevented, so its layers are lost
if no cache has them or their merge, and their WAL is gone. A branch at the end of a damaged tenant inherits the damage unless WAL replaces it, so that the tenant can still be recovered and undeleted.

**Cost.** A flush lists the retained layers, and a branch the inherited ones, with a request per 1,000. A repair also uploads cached history before it commits. Not measured.

**Tests.** `test_history_after_incomplete_copy.py` fails on 0.2.0. `IncompleteCopyTest` generates histories, incomplete copies and evictions, and reads every sealed position.
