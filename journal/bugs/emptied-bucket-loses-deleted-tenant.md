# A deleted tenant could not be undeleted after its bucket was emptied

**Found by** an independent tester (a model).

**Symptom.** `tenant flush` restored the live tenants from the page servers' disks, but a deleted tenant within its retention was lost.

**Cause.** Page servers removed its layers at the deletion.

**Fix.** They [keep them as cache entries](../timeline-lifecycle.md) until the purge, and upload them again when any shard finds a
rollback or when the tenant is undeleted. Layers that the cache has evicted exist only in the bucket, as for a live tenant.

**Test.** `test_cached_layers_of_an_archived_timeline_repair_an_emptied_bucket` in `tests/integration/tenants/test_timeline_archival.py`.
