# A restore of a suspended tenant revived removed passwords

**Found by** an independent tester (a model).

**Symptom.** After `ALTER ROLE postgres PASSWORD NULL`, or `ALTER ROLE app NOLOGIN PASSWORD 'new'`, a restore of the suspended
tenant accepted the former passwords. So did any restore of a suspended tenant with over 256 login roles.

**Cause.** The controller took [the current passwords](restore-reverts-altered-password.md) from the list of roles that can log in,
and treated an absent role as unknown.

**Fix.** A suspension stores the verifiers of these two roles separately, with the query that a running primary answers. If that
query fails, the tenant keeps running. A tenant that an earlier release suspended gets them at its next suspension.

**Cost.** One query for each suspension.

**Test.** `test_restore_of_a_suspended_tenant_revives_no_password_that_its_login_list_lacks` in
`tests/integration/tenants/test_restored_passwords.py`. Both cases failed without the fix.
