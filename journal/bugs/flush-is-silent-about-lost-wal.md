# No command reported restore points that an older bucket had lost

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the bucket had returned to an older copy, `tenant flush` succeeded without output, and a branch at a time between the copy and the repair failed.

**Cause.** The repair uploads layers again, but no node has that WAL any more, and the flush checked only layers.

**Fix.** After a flush, the controller lists the gaps in the archived WAL between the cutoff and the keepers' uploaded position. The command prints them, and the API returns them.

**Remainder.** Those restore points cannot be rebuilt: layers have the transaction state and the commit time only at sealed positions. The exit status stays 0, because the
documented repair ends with a successful flush, and would otherwise fail for a whole retention period.

**Cost.** A flush lists the tenant's WAL objects, with a request per 1,000. Not measured.

**Test.** `test_flush_prints_the_retained_wal_that_an_older_copy_lacks` failed without the fix.
