# A password rotation skipped a renamed role

**Found by** independent testers (models), in the areas `review` and `proxies`.

**Symptom.** After `ALTER ROLE app RENAME TO courier`, `tenant set --rotate-passwords` succeeded, and the previous password
still logged in.

**Cause.** The agent set passwords by role name, and skipped a name that did not exist.

**Fix.** It also finds the tenant's two original roles by their oids, and gives each its new password under whatever name it
has.

**Cost.** None.

**Test.** `test_rotation_replaces_the_password_of_a_renamed_role` in `tests/integration/tenants/test_provisioning_marker.py`.
It failed without the fix.
