# A restore revived a replaced password

**Found by** an independent tester (a model).

**Symptom.** After `ALTER ROLE app PASSWORD`, a restore or an undeletion refused the new password and accepted the generated one
again.

**Cause.** Every new timeline got the catalog's passwords. Without that, a point before the change would still have had the old
one.

**Fix.** The controller reads the verifiers of `app` and `postgres` from the primary or the suspended log, and the new timeline's
first primary sets them. Otherwise the agent leaves the passwords alone if the data has had the current `credentials_version`,
which an undeletion now keeps. So a point before the change still has the old password if neither source answers, or for any other
role.

**Cost.** One query for each restore and deletion, or 5 s if no primary answers. The commands take a refusal of the catalog's
superuser password as proof that the tenant serves.

**Test.** The tests of `tests/integration/tenants/test_restored_passwords.py`. They failed without the fix.
