# A restore revived the password of a role that was dropped and created again

**Found by** an independent tester (a model), in the area `pool and login fixes`.

**Symptom.** After `app` was replaced by a new role of that name, a restore to before that accepted the former password and
refused the current one.

**Cause.** [Applying passwords by oid](restore-gives-owner-another-roles-password.md) had replaced applying them by name, and the
dropped role's oid is not recorded.

**Fix.** The restored `app` and `postgres` get the current passwords by name, and a recorded oid overrides that.

**Cost.** Only the template's roles are recorded after a rename. If a role that was created later as `app` is renamed and a third
role takes the name, a restore to before the rename goes by the name.

**Test.** `test_restore_keeps_the_password_of_a_role_that_was_created_again` in
`tests/integration/tenants/test_restored_passwords.py`. It failed without the fix.
`test_restore_gives_a_recreated_owner_no_other_roles_password` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.
