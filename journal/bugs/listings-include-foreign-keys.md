# A directory marker or a repeated start key stopped backups

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The empty object `backup-jobs/` stopped every job. On a versioned SeaweedFS, `backup create` never returned.

**Cause.** Each reader of a listing took every key for its own, and that store lists the key `start-after` itself.

**Fix.** The S3 client omits both from every listing.

**Cost.** None.

**Test.** `test_backup_ignores_directory_markers_in_both_buckets` in `tests/integration/operations/test_backup_continuity.py`. It fails on
0.2.0. `ListingOmitsDirectoryMarkersAndItsStartKey` in `src/object_store/s3_transport_test.cc` covers the start key.
