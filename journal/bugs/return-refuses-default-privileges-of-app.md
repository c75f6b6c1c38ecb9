# `cutover --back` refused the default privileges of `app`

**Found by** an independent tester (a model), on imports.

**Symptom.** After the same `ALTER DEFAULT PRIVILEGES` in both databases, the comparison demanded a role that the source does not have.

**Cause.** It mapped the owners in properties, but the name of an entry of `pg_default_acl` contains its role.

**Fix.** Such an entry counts for a role of the source that has all of its grants.

**Cost.** None.

**Test.** `test_return_accepts_the_default_privileges_of_the_default_role` in `tests/integration/tenants/test_return_to_source.py` failed without
the fix.
