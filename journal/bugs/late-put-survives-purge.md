# A late upload survived a purge

**Found by** an independent tester (a model), in the area `known`.

**Symptom.** Layers and WAL objects whose PUT took effect after `tenant delete --purge` stayed in the bucket.

**Cause.** A timeline was deleted once.

**Fix.** The page server repeats the deletion at doubling intervals for 34 minutes, also after its restart. It records the
timeline's family first, because only the deleted manifests name it, and layers that a branch needs must stay.

The rest is open, and no fix was built. Object storage cannot refuse a PUT because of another key, so no bounded repetition covers every
delay. An unbounded one needs a permanent record of each purged timeline, which the purge is meant to remove. Deleting every prefix that the
catalog lacks would delete live tenants after a restore of an older catalog. Keeping the 34-minute record in etcd or in the bucket would
cover only the lost disk.

**Cost.** Nine more passes of a few requests for each deleted timeline. An object still remains if that page server loses its disk
first.

**Test.** `tests/integration/tenants/test_late_uploads.py`, which failed without the fix.
`test_restore_interrupted_by_a_controller_crash_leaks_no_timeline` lets the page server continue the creation again.
