# A catalog restore during an outage lost the retained histories

**Found by** an independent tester (a model).

**Symptom.** `catalog restore` succeeded while object storage was down, and `undelete` then found no tenant.

**Cause.** The command fell back to the nodes' caches, which have no deletions, and the next backup replaced the only list of
them.

**Fix.** The command fails unless the backup is read or known to be absent, or `--skip-unreachable` is given.

**Cost.** A restoration waits for object storage by default.

**Test.** `test_retained_histories_survive_the_loss_of_etcd` in `tests/integration/operations/test_disaster_recovery.py`.
Its new assertion failed without the fix.
