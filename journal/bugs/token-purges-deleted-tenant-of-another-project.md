# A token purged another project's deleted tenant

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A tenant was deleted and undeleted, moved to another project and deleted again. A token of its first project then purged it.
Also, after a token had purged its own tenant, a repeated purge of that name destroyed another project's earlier tenant.

**Cause.** Deletion records were filtered by project before each tenant's last one was selected, and before earlier tenants were marked.

**Fix.** All records are assessed, and only whole tenants are filtered, by their last record. The simulation then showed that a purge
by name selected an earlier tenant while one of another project had the name; that now needs `--id`.

**Failed attempt.** That refusal was `not_found`, so `--if-exists` succeeded without a purge, as an independent tester (a model) found.
It is now `failed_precondition`. The name still selects nothing, because no record tells whether the other tenant has left the token's project.

**Cost.** None.

**Test.** `test_former_project_cannot_purge_a_tenant` and `test_repeated_purge_spares_an_earlier_tenant_of_another_project` in
`tests/integration/security/test_token_limits.py`. They failed without the fix. The simulation has the planted bug.
The regression has `test_purge_beside_a_namesake_of_another_project_does_not_pass_for_a_repetition` there.
