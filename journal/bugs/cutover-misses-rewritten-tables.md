# A cutover missed rows that a schema change had written

**Found by** an independent tester (a model).

**Symptom.** After `SET UNLOGGED; INSERT; SET LOGGED`, `ALTER COLUMN ... TYPE` to the same type with `USING`, or dropping and adding a column in the source,
the cutover printed "has all data" although the tenant had other rows.

**Cause.** These statements are not replicated, and leave a schema that is equal to the tenant's.

**Fix.** The import records each table's file, name and column numbers in the subscription's comment. While writes are stopped, the cutover compares a digest of the rows of each table
for which those have changed, and fails with the names of the tables that differ. `TRUNCATE` and `VACUUM FULL` therefore cause a comparison, but no refusal.

**Cost.** The write pause includes a scan of each such table in both databases, and of all tables if an earlier release began the import; not measured.

**Test.** `test_cutover_compares_the_rows_of_rewritten_tables` in `tests/integration/tenants/test_import_results.py`. It failed without the fix.
