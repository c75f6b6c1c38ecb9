# A refusal was audited in another project

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A project's audit log showed the name and address of another project's token, whose own log lacked the refusal.

**Cause.** An entry took the project of the tenant that had the name.

**Fix.** It does so only if that tenant exists for the actor.

**Cost.** None.

**Test.** `test_refusal_is_audited_in_the_project_of_its_token` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
