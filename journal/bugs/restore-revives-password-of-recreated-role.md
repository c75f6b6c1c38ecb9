# A restore revived the password of a role that was dropped and created again

**Found by** an independent tester (a model).

**Symptom.** After `app` was replaced by a new role of that name, a restore to before that accepted the former password and
refused the current one.

**Cause.** [Applying passwords by oid](restore-gives-owner-another-roles-password.md) had replaced applying them by name, and the
dropped role's oid is not recorded.

**Fix.** The restored `app` and `postgres` get the current passwords by name, and a recorded oid overrides that.

**Cost.** A role that was created later as `app` and then renamed [counted as dropped](restore-gives-recreated-owner-another-roles-password.md).

**Test.** `test_restore_keeps_the_password_of_a_role_that_was_created_again` in
`tests/integration/tenants/test_restored_passwords.py`. It failed without the fix.
