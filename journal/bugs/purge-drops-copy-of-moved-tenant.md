# A purge at the first site dropped the only copy of a moved tenant

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** Beside a continuous backup, `tenant delete --purge` after the final copy removed that copy before its restoration.

**Cause.** The index honored a hold only after the tenant's retention had ended.

**Fix.** It keeps the copy of a deleted tenant until the hold ends.

**Cost.** The copy of a tenant that was deleted and then purged stays for up to a day after the last `backup create --tenant`.

**Test.** `test_purge_at_the_first_site_keeps_the_copy_of_a_moved_tenant` in `tests/integration/operations/test_moved_tenants.py` failed without the fix.
