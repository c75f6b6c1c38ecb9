# Purging a recreated tenant destroyed the deleted tenant of that name

**Found by** an independent tester (a model).

**Symptom.** A tenant was deleted by mistake, and a script created an empty one under its name. `delete --purge` of the empty
tenant also purged the first. After a plain `delete`, `undelete` reached only the empty one.

**Cause.** Retained records were selected by name.

**Fix.** [Tenants have ids](../timeline-lifecycle.md), and each command resolves a name to exactly one.

**Test.** `tests/integration/tenants/test_tenant_ids.py`.
