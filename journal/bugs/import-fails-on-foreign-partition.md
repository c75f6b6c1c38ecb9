# An import failed on a foreign partition after its copy

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** With a `postgres_fdw` partition and no user mapping for the superuser, or an unreachable server, `--check` passed, and the import failed after its
copy.

**Cause.** `ANALYZE` of a parent samples its foreign descendants.

**Fix.** The import analyzes no table with a foreign descendant, so it never waits for a foreign server. It still analyzes the local partitions.

**Failed attempts.** None.

**Cost.** Such a parent has no statistics until a user analyzes it.

**Test.** `test_statistics_use_the_settings_of_the_source_and_fail_no_import` in `tests/integration/tenants/test_import_settings.py`. It failed without the fix.
