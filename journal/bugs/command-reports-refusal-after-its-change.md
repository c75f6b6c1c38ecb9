# A command reported a refusal after its change

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With a token that lacked `read`, `tenant set --rotate-passwords --json` rotated the passwords and failed with `permission_denied`.

**Cause.** The error of the read that follows the change became the command's result.

**Fix.** That read only warns, and the command prints the tenant's name.

**Cost.** None.

**Test.** `test_change_succeeds_although_its_token_cannot_print_the_tenant` in `tests/integration/operations/test_arguments.py`. It failed without the fix.
