# A cutover restored access that the source had withdrawn

**Found by** an independent tester (a model).

**Symptom.** During an online import, the source dropped a policy and a column, and revoked a privilege. The cutover succeeded, and the role read all three in the tenant.

**Cause.** The comparison looked only for objects that the tenant lacked, and omitted privileges, owners and roles.

**Fix.** A [comparison of the catalogs](../cutover-comparison.md) in both directions. The import records whether `app` is an ordinary role of the source,
because that cannot be derived once the source has revoked its last privilege.

**Test.** `tests/integration/tenants/test_cutover_comparison.py` makes 50 changes on either side, with sources of versions 15 and 17.
