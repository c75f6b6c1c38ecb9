# A backup turned a tenant whose restoration had failed into a deleted one

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** After a failed `backup restore`, the manual's `backup create` succeeded. The repeated restoration then undeleted nothing, and
both the cluster and the backup dropped the tenant.

**Cause.** A history that is being restored is stored as a deletion, and only the restoration knew the difference.

**Fix.** The predicate is shared. Such a history allows no takeover, is not copied, keeps its entry, and cannot be undeleted by a command. A
tenant's last one no longer lapses after a week.

**Cost.** `backup create` fails for that tenant until the restoration is repeated or the tenant is purged.

**Test.** `test_backup_between_a_failed_and_a_repeated_restoration_keeps_the_tenant` and
`test_tenant_whose_restoration_has_failed_is_neither_copied_nor_undeleted` in
`tests/integration/operations/test_unfinished_restorations.py`. They fail on 0.2.0.
