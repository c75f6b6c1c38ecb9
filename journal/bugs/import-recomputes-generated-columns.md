# An import gave generated columns other values

**Found by** an independent tester (a model).

**Symptom.** A generated column whose function is declared `IMMUTABLE` but uses the time zone had other values than in the source. So had one whose function
was replaced after its rows were stored. A function that reads a custom parameter of the database failed the import.

**Cause.** Neither a dump nor a subscription has these values. The tenant computed them with its own settings, because the database's were copied last.

**Fix.** Custom parameters are copied first, and the rows are restored with the source's time zone, date and interval styles and text search configuration. With `--follow`,
those four also become the database's settings where the tenant's defaults differ, so that the subscription uses them. The import then compares a digest of each such
column with the source's, and fails if it differs. This applies only to columns that call a function of neither PostgreSQL nor an extension.

**Rejected.** Evaluating the expression in the source would refuse before the copy, but would run any role's function as the source's superuser. At first the cutover did not
repeat the comparison, because that scans these tables while writes are stopped; it [now does](cutover-misses-values-changed-without-rewrite.md).

**Cost.** One more scan of each such column in both databases; not measured. The refusal comes after the copy.

**Test.** `test_generated_columns_use_the_settings_of_the_source` and `test_import_refuses_generated_values_of_a_replaced_function` in `tests/integration/tenants/test_import_results.py`.
Both failed without the fix.
