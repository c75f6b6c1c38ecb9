# An import's refreshes exhausted the lock table

**Found by** an independent tester (a model).

**Symptom.** An import failed after its copy with "out of shared memory" if the materialized views that call a function with a string body together needed
over 40,000 locks. A cutover had the same limit for all views. Nothing was lost.

**Cause.** The [fix of fallback values](cutover-stores-fallback-of-emptied-view.md) refreshed those views in one transaction.

**Fix.** Each refresh commits.

**Cost.** After a failed cutover, some of the tenant's materialized views can be unpopulated until the next one.

**Test.** `test_materialized_views_that_together_exceed_the_lock_table` in `tests/integration/tenants/test_import_results.py`. It failed without the fix.
