# A materialized view was refreshed before a sequence or view that it reads

**Found by** an independent tester (a model), from the code.

**Symptom.** After a cutover, a materialized view that reads a sequence had the value of the initial copy. An import failed with "has not been populated" if a view reads another one
through a function with a string body, such as that of an operator or aggregate.

**Cause.** The cutover copied the sequences after its refreshes. `pg_restore` knows no dependencies of such a function. The cutover's own order already followed operators and aggregates.

**Fix.** The sequences come first. The restore omits the refreshes, and the import runs those of the cutover instead.

**Cost.** An import refreshes one view at a time; not measured.

**Test.** `test_materialized_views_read_sequences_and_later_views_through_functions` in `tests/integration/tenants/test_import_results.py`. Without the fix it stopped at the import.
