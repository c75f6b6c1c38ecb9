# A cutover parsed every view again while writes were stopped

**Found by** an independent tester (a model).

**Symptom.** With 1,500 tables and 1,500 views from PostgreSQL 15, writes stopped for 7.7 s instead of the earlier 1.7 s.

**Cause.** The two versions deparse views differently, so the [comparison of definitions](cutover-misses-changed-definitions.md) parsed each one in the tenant, before and during the pause.

**Fix.** The second comparison parses nothing if the texts of both databases are those that the first one accepted. The same schema gave 3.9 s before and 2.5 s after, in one run each on an overloaded machine.

**Cost.** The first comparison deparses the tenant's definitions twice.

**Test.** None for the duration. `test_cutover_fails_if_a_definition_changes_after_its_first_comparison` in `tests/integration/tenants/test_import_failures.py` covers a change between the two comparisons.
