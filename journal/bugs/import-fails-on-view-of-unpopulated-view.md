# A materialized view of an unpopulated one failed an import after its copy

**Found by** an independent tester (a model).

**Symptom.** A populated materialized view read one that had since been emptied with `REFRESH ... WITH NO DATA`. The import failed after
it had copied everything. Before the import [refreshed the views itself](materialized-view-is-refreshed-before-its-inputs.md), it succeeded and left that view without its rows.

**Cause.** No refresh can compute such a view's rows.

**Fix.** The import and the cutover look for that dependency in the source, and refuse with both names. A dependency through a function
whose body is a string is not recorded, and still fails the refresh.

**Cost.** A source that `pg_dump` accepts is refused until one of the views is refreshed.

**Test.** `test_import_refuses_a_view_of_an_unpopulated_view_before_the_copy` in `tests/integration/tenants/test_import_results.py`. It failed without the fix.
