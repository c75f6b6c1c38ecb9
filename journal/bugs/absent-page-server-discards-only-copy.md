# A page server that had been absent discarded the only copy after a rollback of the bucket

**Found by** an independent tester (a model).

**Symptom.** The bucket was replaced by an older copy, and the tenant was deleted or split while the page server with its later layers was frozen or stopped. That server removed them when it returned, and `undelete` or `tenant flush` failed from then on.

**Cause.** Only the controller [checked for a rollback](shard-discarded-after-unnoticed-rollback.md), and it proceeds without a page server that does not answer.

**Fix.** Every discard moves the shard's local state to `discarded/` and keeps its current layer files. If the stored manifest is older or missing, etcd lists the timeline as active or retained, and no intact WAL covers the difference,
the page server restores the shard, or those that splits have made of it. Moves and restores take the same path, but have no test of their own.

**Failed attempts.** The record was first read only before the comparison. Another tester (a model) froze a page server there, which then recreated shards that a split or a purge had deleted.
It is now read again before the upload; `test_discarded_shard_does_not_recreate_a_timeline_that_is_purged_meanwhile` covers the purge.

**Cost.** One manifest read per discarded shard. During an outage of object storage its files stay in the cache, where they can be evicted. Those of a purged timeline also wait for etcd.

**Second fix.** Memtables and local runs were still lost if the copy lacked their WAL objects and a deletion or a restore followed. Such a timeline now
[stays sealed](../timeline-lifecycle.md) until each of its page servers has uploaded; see `test_deleted_tenant_keeps_commits_that_only_a_frozen_memtable_has`.

**Test.** `test_absent_pageserver_repairs_a_rollback_before_it_discards_a_shard` in `tests/integration/storage/test_rollback_without_check.py`, which failed without the fix.
