# A password rotation skipped a renamed role

**Found by** independent testers (models).

**Symptom.** After `ALTER ROLE app RENAME TO courier`, `tenant set --rotate-passwords` succeeded, and the previous password
still logged in.

**Cause.** The agent set passwords by role name, and skipped a name that did not exist.

**Fix.** If no role has the name `app` or `postgres`, the agent finds the original role by its oid and gives it the new
password. A first attempt did so even if a new role had taken the name, whose password then also logged in as the database's
owner. In that case the renamed role now keeps whatever password it has, like any other role.

**Cost.** None.

**Test.** `test_rotation_replaces_the_password_of_a_renamed_role` in `tests/integration/tenants/test_provisioning_marker.py`
failed without the fix, and `test_rotation_leaves_a_renamed_role_whose_name_is_taken` with the first attempt.
