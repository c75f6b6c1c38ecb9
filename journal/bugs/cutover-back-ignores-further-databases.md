# `cutover --back` ignored the other databases of the tenant

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** It printed "the source has all data" although only the tenant had a database that was created after the cutover.

**Cause.** Its checks inspected only the database with the name of the tenant.

**Fix.** It refuses any other database, and tables, sequences, materialized views or large objects in `postgres` and `template1`, as it refuses unpublished
tables. It checks before and after it closes the tenant, and again after the comparison of the tables, because the other databases stay open. They also do after the return.

**Failed attempts.** The first version counted the table of the agent in `postgres` as user data. The second lacked the last check, and missed a table that was created during the comparison.

**Cost.** Six more connections to the tenant.

**Test.** `test_return_refuses_data_in_other_databases` in `tests/integration/tenants/test_return_to_source.py`. It failed without the fix,
and `test_return_refuses_data_that_another_database_gets_while_the_tenant_is_closed` without the last check.
