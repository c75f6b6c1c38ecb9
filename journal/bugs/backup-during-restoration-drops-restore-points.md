# A backup during a restoration dropped restore points

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup create` after `backup restore --no-wait` replaced a copy that had restore points with one that lacked them.

**Cause.** A copy's WAL starts at the oldest object of the cluster's own bucket, which the restoration had not filled yet.

**Fix.** The copy of a restored timeline first fetches its old WAL from each unfinished restoration. The second bucket loses no layer or WAL
object while one exists.

**Rejected.** Keeping the previous copy fails the command, and a new bucket has none.

**Cost.** Some WAL can be fetched twice. A restoration that damage has stopped also delays the deletion of obsolete objects.

**Test.** `test_backup_during_a_restoration_keeps_the_restore_points` in `tests/integration/operations/test_unfinished_restorations.py`. It
fails on 0.2.0.
