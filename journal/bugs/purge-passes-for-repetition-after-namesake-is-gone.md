# A purge passed for a repetition after another project's namesake was gone

**Found by** a developer (a model), by reading the code of management.

**Symptom.** A project's `tenant delete NAME --purge --if-exists` exited 0 and purged nothing, once another project's later tenant of that name was purged or had expired.

**Cause.** The mark that a later tenant leaves in the earlier one's record had no project.

**Fix.** The mark says whether the project differed. Then the request fails and names `--id`, as it does while that tenant exists.

**Cost.** None.

**Test.** `test_purge_beside_a_namesake_of_another_project_does_not_pass_for_a_repetition` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
