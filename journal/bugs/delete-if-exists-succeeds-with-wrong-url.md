# `delete --if-exists` succeeded with a wrong URL

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With `/v1` at the end of `BATON_URL`, the command succeeded and the tenant remained.

**Cause.** An unknown route and a missing tenant had the same code.

**Fix.** An unknown route has the code `unknown_route`.

**Cost.** None.

**Test.** `test_unknown_route_is_no_missing_tenant` in `tests/integration/operations/test_arguments.py`. It failed without the fix.
