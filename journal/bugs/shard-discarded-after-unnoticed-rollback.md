# Page servers discarded the only copy after an unnoticed rollback of the bucket

**Found by** two independent testers (models; storage, and deployment and operations), as leads from the code.

**Symptom.** The bucket was replaced by an older copy while a tenant was idle. After a drain of its page servers or a split, reads failed with `neither the keepers nor object storage
have the WAL`. After a restore or a deletion, `--undo` and `undelete` failed. The commits since the copy were lost, although the page servers' disks had been intact.

**Cause.** An owner notices a rollback only when it writes or refreshes its manifest. All four operations start from the stored manifest, and then make the page servers discard their files.
The report suspected that a move accepts an ingest error; in the reproduction, the new page servers were within the tolerated lag of 16 MiB.

**Fix.** The controller first has the shard's live page servers compare the stored manifest with their own (`checks_manifest`). While one of them repairs a rollback, the operation waits, and
fails after 20 s without a change. A split, a restore and a deletion with retention then flush the tenant. Without a rollback of a manifest they have the owners upload what they have ingested, because a copy can lack only WAL objects.
A rollback that no page server can repair blocks nothing, so the tenant can still be restored or deleted.

**Limits.** These operations must also work during an outage, so they proceed without a page server that does not answer within 5 s, and after an upload that takes over 10 s. Earlier page servers ignore the request's new field.
[A later fix](absent-page-server-discards-only-copy.md) protects the layers in these cases.

**Cost.** Each of these operations attaches an idle shard and reads its manifest, and all but a move upload its memtable; not measured. An outage of object storage or a frozen page server delays them by up to the two timeouts.

**Test.** `test_pageservers_repair_an_unnoticed_rollback_before_they_discard_a_shard` (four cases) and `test_deleted_tenant_survives_a_rollback_that_lost_only_wal_objects`
in `tests/integration/storage/test_object_storage_rollback.py`, which failed without the fix. `test_tenant_whose_rollback_cannot_be_repaired_can_be_restored` covers the exception.
