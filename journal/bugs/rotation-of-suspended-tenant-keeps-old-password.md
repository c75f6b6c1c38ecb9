# The rotation of a suspended tenant kept the old password

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With a prepared transaction that had altered `app`, the rotation succeeded, but after the resume only the old password logged in.

**Cause.** Agents without a compute confirmed the change.

**Fix.** The controller resumes the tenant, and waits until the keepers have the new `credentials_version`. A blocked rotation fails as for a
running tenant. A timeline that has never served is not started.

**Cost.** A rotation starts a suspended tenant, and needs a quorum of its keepers.

**Test.** `test_rotation_of_a_suspended_tenant_reports_its_effect` in `tests/integration/tenants/test_confirmed_changes.py`. It failed without the fix.
