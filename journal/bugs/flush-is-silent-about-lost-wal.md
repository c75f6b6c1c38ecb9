# No command reported restore points that an older bucket had lost

**Found by** an independent tester (a model) of the operator's tools. The deletion of the copy's oldest WAL was found by reading.

**Symptom.** After the bucket had returned to an older copy, `tenant flush`, `backup create` and `backup verify` succeeded, and a branch at a time between the copy
and the repair failed. If the bucket lacked a timeline's oldest WAL, the next backup also deleted that WAL from the second bucket.

**Cause.** The repair uploaded layers again, but no WAL, and the flush checked only layers. A copy began at the cluster's oldest WAL object, and recorded later gaps silently.

**Fix.** After a flush, the controller lists the gaps in the retained WAL, and uploads what the keepers still have of them. The flush fails for a remaining gap,
and stores it in the bucket, so that its repetition succeeds and only prints the range. A copy begins at the oldest restore point. `backup create` fails for a gap that the
index lacked, after it has updated the copy, and every backup command prints the gaps. WAL that no node has cannot be rebuilt: layers have the
transaction state and the commit time only at sealed positions.

**Failed attempt.** The first fix only printed the ranges, which a script does not notice.

**Rejected.** Failing until the range expires: no flush or backup would succeed for a whole retention period.

**Cost.** A flush lists the tenant's WAL objects, with a request per 1,000. A copy reads one more manifest once WAL has expired. Not measured. The repair of a bucket can need a second flush.

**Test.** `test_flush_fails_once_for_the_retained_wal_that_an_older_copy_lacks` and `test_flush_uploads_the_lost_wal_that_the_keepers_still_have` in
`tests/integration/storage/test_history_after_incomplete_copy.py`, and `test_wal_that_the_cluster_itself_lacks_is_no_damage_of_the_copy` and
`test_copy_keeps_the_oldest_wal_that_the_cluster_has_lost` in `tests/integration/operations/test_incomplete_copies.py`. They fail without the fix.
