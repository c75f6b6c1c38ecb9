# A closed source refused the removal of its guards

**Found by** an independent tester (a model) who reviewed the [event trigger](closed-source-accepts-schema-changes.md), which caused it.

**Symptom.** The manual's `DROP SCHEMA baton_write_block CASCADE` failed with "a cutover has closed the database".

**Cause.** The event trigger also fired for the removal of its own schema.

**Fix.** It allows `DROP SCHEMA` in a query whose text names that schema. At `ddl_command_start`, PostgreSQL does not tell a trigger which objects a statement names.

**Test.** `test_superuser_can_drop_only_the_schema_of_the_guards_in_a_closed_source` in `tests/integration/tenants/test_cutover_write_block.py` failed without the fix.
