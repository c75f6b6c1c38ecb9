# An undone restore or deletion lacked commits of nodes without etcd

**Found by** a second reading of the code by a model.

**Symptom.** A proxy, agents and page servers that were cut off from etcd acknowledged commits after the history's end was
recorded. `restore --undo` and `undelete` lacked them.

**Cause.** The fence was only the next term, so those nodes could win a later one. The tail's donor came from a second query that
needed no quorum, and the commands ignored a failed fence.

**Fix.** The controller seals the log: a quorum promises the term 2^64 - 1, which no election requests, and the donor is one of
those keepers. Recovery and membership changes already carry a promised term, so keepers are unchanged. `tenant recover` seals
too. `tenant delete` is refused without a quorum, and fails if the seal does. A seal is irreversible, so it follows the catalog
write; `catalog restore` retains a sealed timeline that an older copy names as a deleted tenant.

**Failed attempts.** Reading the end again before deleting the log only shortens the window. A first version sealed nothing in
`tenant recover`, and let `tenant delete` succeed without a seal.

**Cost.** Without a keeper quorum, only `tenant delete --purge` works.

**Test.** `test_nodes_without_etcd_start_no_term_on_a_deleted_tenant` in `tests/integration/tenants/test_restore.py`,
`test_deletion_without_a_keeper_quorum_changes_nothing` in `tests/integration/tenants/test_retained_logs.py`,
`test_deletion_fails_if_the_log_cannot_be_sealed` in `tests/integration/tenants/test_concurrent_commands.py`, and
`test_recovery_seals_the_old_log_against_nodes_without_etcd` in `tests/integration/operations/test_forced_recovery.py`. They
failed without the fix. `test_undo_has_every_commit_acknowledged_by_nodes_without_etcd` aims at the short window of the loss
itself, and passed in two runs without the fix.
