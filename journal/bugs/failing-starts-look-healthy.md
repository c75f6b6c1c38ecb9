# A tenant whose starts failed had the health `ok`

**Found by** an independent tester (a model), in the console.

**Symptom.** Every connection to a suspended tenant failed, and it never counted as unavailable.

**Cause.** A start that fails before its election leaves no trace on the keepers.

**Fix.** Agents report a failed start until a primary is ready or [a retry](start-error-expires.md) succeeds. It makes the tenant `unavailable`, with the error.

**Cost.** Without another client, the verdict can outlast its cause by 30 s.

**Test.** `test_tenant_whose_starts_fail_is_unavailable` in `tests/integration/operations/test_tenant_health.py`. It failed
without the fix.
