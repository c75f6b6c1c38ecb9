# A late upload survived a purge

**Found by** an independent tester (a model).

**Symptom.** Layers and WAL objects whose PUT took effect after `tenant delete --purge` stayed in the bucket.

**Cause.** A timeline was deleted once.

**First fix.** The page server repeated the deletion at doubling intervals for 34 minutes. An object still remained if it arrived
later, or if that page server lost its disk. Object storage cannot refuse a PUT because of another key, so no bounded repetition suffices.

**Fix.** A permanent [tombstone](../timeline-lifecycle.md) in etcd, which the leader sweeps. It gets the timeline's family before the
manifests are deleted, because only they name it, and layers that a branch needs must stay.

**Test.** `tests/integration/tenants/test_late_uploads.py`, which failed without the fix.
`test_restore_interrupted_by_a_controller_crash_leaks_no_timeline` lets the page server continue the creation again.
