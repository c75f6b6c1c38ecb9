# Undelete and undo took each other's histories

**Found by** an independent tester (a model).

**Symptom.** `undelete` returned a history that a restore had replaced. `restore --undo` on a tenant that was only undeleted
dropped its later commits.

**Cause.** Both took the newest retained record of the name, whatever had ended it. `undelete` read that list before it reserved
the name.

**Fix.** The record's state, which earlier releases stored too, tells a deletion from a restore. `undelete` takes only a deleted
tenant that no later record continues, and repeats its choice once it has the name.

**Cost.** One more read of the deletions for each undeletion; not measured.

**Test.** `test_undeletion_is_no_restore_to_undo` and `test_replaced_history_expires_no_later_than_its_deleted_tenant` in
`tests/integration/tenants/test_restore.py`, and `test_undeletion_during_a_deletion_returns_no_replaced_history` in
`tests/integration/tenants/test_concurrent_commands.py`. They failed without the fix.
