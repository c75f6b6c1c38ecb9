# A restore gave a recreated owner another role's password

**Found by** a model's code review of [the previous fix](restore-revives-password-of-recreated-role.md).

**Symptom.** `app` was dropped and created again, later renamed, and an unprivileged role took its name. After a restore to before the
rename, that role's password logged in as the owner.

**Cause.** Only the template's roles were recorded by oid after a rename. Any other restored `app` counted as dropped, and got its password
by name.

**Fix.** The record also has the oids of the other roles, up to 10,000, and the verifiers of 16, with owners of databases and superusers
first. A restored `app` or `postgres` with such an oid gets its own current password, or none if that is not recorded. An oid is known to
denote the same role only within one timeline. From another timeline, the role keeps the password of the restored point, as other roles
do, or has none if a rotation may have replaced it.

**Cost.** One more query at a suspension, a restore and the first start after it. A suspended tenant's log state and a restored tenant's
record grow by about 9 bytes for each role, and by up to 2 kB of verifiers. Not measured.

**Test.** `test_restore_gives_a_recreated_owner_no_other_roles_password` in `tests/integration/tenants/test_restored_passwords.py`. All three
cases failed without the fix.
