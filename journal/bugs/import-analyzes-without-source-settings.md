# An import analyzed its tables without the settings of the source

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** With `ALTER DATABASE ... SET DateStyle` and an index on a function that parses dates, `--check` passed, and the import failed after its copy.

**Cause.** `ANALYZE` evaluates the expressions of indexes and statistics objects. It ran in a session with the defaults of the tenant, and any error was fatal.

**Fix.** `src/importer/statistics.cc` analyzes each table with the settings of the source. An SQL error is a note that names the table, because no result
depends on statistics.

**Failed attempts.** None.

**Cost.** One statement per table.

**Test.** `test_statistics_use_the_settings_of_the_source_and_fail_no_import` in `tests/integration/tenants/test_import_settings.py`. It failed without the fix.
