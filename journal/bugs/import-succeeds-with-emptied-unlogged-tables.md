# An import succeeded although a crash had emptied its unlogged tables

**Found by** an independent tester (a model) of clients and imports, as a lead from reading the code.

**Symptom.** The tenant crashed after `pg_restore` had ended. The import exited with status 0, although a crash empties all unlogged tables.

**Cause.** The steps after the restore open new sessions, and the proxy hides a crash from them. No step looked at the unlogged rows again.

**Fix.** If the source has an unlogged relation, the import creates an unlogged table with one row in the tenant's database `postgres` before the restore. If that table is empty at the end, the import
fails, names the crash and purges the tenant. A planned swap keeps the row.

**Cost.** Such an import also fails for a crash that emptied nothing, because the tables were empty or not yet copied.

**Test.** `test_import_fails_only_if_a_crash_has_emptied_an_unlogged_table` in `tests/integration/tenants/test_import_failures.py` failed without the fix.
