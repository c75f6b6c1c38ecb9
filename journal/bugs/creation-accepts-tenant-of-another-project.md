# `create --if-not-exists` accepted another project's tenant

**Found by** an independent tester (a model), in the area of management.

**Symptom.** The command succeeded, although its token could not reach the tenant of that name.

**Cause.** The code was `already_exists` whoever owned the name.

**Fix.** It is `failed_precondition` if the tenant does not exist for the actor.

**Cost.** None.

**Test.** `test_name_of_another_project_is_no_repeated_creation` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
