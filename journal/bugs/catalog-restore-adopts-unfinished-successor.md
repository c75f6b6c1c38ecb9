# `catalog restore` made a tenant of an unfinished restore

**Found by** an independent tester (a model).

**Symptom.** If etcd was lost during `tenant restore`, the restored catalog had a further tenant `restored-TIMELINE` with a copy of the
data, which a purge of the original did not remove.

**Cause.** Every `pending_successor` with a log counted as possibly finished.

**Fix.** It stays pending, so that the repairer deletes it, if it or its tenant is being deleted, or if its log has had no term and the tenant's own
log and objects are intact and not sealed. A successor that only the older backup names gets a deletion. With a skipped keeper, a
term cannot be ruled out, so the timeline is still adopted.

**Cost.** A few requests for each such successor.

**Test.** `test_unfinished_restore_becomes_no_tenant` in `tests/integration/operations/test_restored_records.py`. It failed without the fix.
