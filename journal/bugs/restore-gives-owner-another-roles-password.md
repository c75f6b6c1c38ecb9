# A restore gave the owner another role's password

**Found by** an independent tester (a model).

**Symptom.** After `app` was renamed and an unprivileged role took its name, a restore to before the rename let that role's
password log in as the owner.

**Cause.** The [current passwords](restore-reverts-altered-password.md) were recorded and applied by role name.

**Fix.** They are recorded by oid, also for a renamed `app` or `postgres`, and applied to that oid. A restored `app` or `postgres`
whose oid is not recorded [gets the password by name](restore-revives-password-of-recreated-role.md), as with records of earlier releases.

**Cost.** Two more statements at the first start of a restored tenant. Not measured.

**Test.** `test_restore_gives_the_owner_its_own_password_after_another_role_took_its_name` in
`tests/integration/tenants/test_restored_passwords.py`. Both cases failed without the fix.
