# An older copy of etcd replaced the catalog's backup after a compaction

**Symptom.** etcd was restored during an outage of object storage, changed and compacted. Its catalog then replaced the backup, which
had the only record of a later tenant.

**Cause.** The comparison needed etcd's history, and counted a compacted history as a match.

**Fix.** A [lineage](../etcd-lineage.md).

**Test.** `test_older_copy_of_etcd_is_rejected_after_a_compaction` in `tests/integration/operations/test_diverged_etcd.py`.
