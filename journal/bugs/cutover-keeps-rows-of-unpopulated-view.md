# A cutover kept the rows of a materialized view that the source had emptied

**Found by** an independent tester (a model).

**Symptom.** After `REFRESH ... WITH NO DATA` in the source, the tenant's view kept the rows from the import. If a populated view read it, `cutover --check`
succeeded, and the cutover refused only after it had ended the source's sessions.

**Cause.** The cutover handled only the populated views, and listed them after it had stopped writes.

**Fix.** It empties the views that are unpopulated in the source. It and `--check` look for the dependency before writes stop.

**Failed attempts.** None.

**Cost.** Three more catalog queries.

**Test.** `test_cutover_of_views_that_became_unpopulated` in `tests/integration/tenants/test_import_unreplicated_state.py`. It failed without the fix.
