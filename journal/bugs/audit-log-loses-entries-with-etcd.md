# The audit log lost its latest entries with etcd

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After `catalog restore`, the catalog had a rotation, but the audit log lacked it and everything else of up to 10 minutes.

**Cause.** Entries were only in etcd until their upload.

**Fix.** Each second in which etcd has a new entry, the leader merges the recent entries into one object. Reads and uploads use the union of that object and etcd.
A final entry has the id of the unfinished one that it replaces. An object per second would have made reads of long periods slow.

**What remains.** As with the catalog's backup, a loss of etcd loses the last seconds, or what a preceding outage of object storage has delayed
(`tests/known_issues/test_open_restore_bugs.py`). Only a write to the bucket before each change could prevent that, and a swap must work without the bucket.

**Cost.** One more etcd read per second, and a read and a write of that object per second with new entries. Not measured.

**Test.** `test_recent_entries_outlast_a_loss_of_etcd` in `tests/integration/security/test_audited_changes.py`. It failed without the fix.
