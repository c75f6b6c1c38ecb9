# An import ran the source's index functions as the tenant's superuser

**Found by** reading the fix for imports that computed with other settings, and reproduced by an independent tester (a model) of the operator's
tools. It was never released.

**Symptom.** The function of an index on an ordinary role's table saw `current_user = postgres` during an import or a cutover.

**Cause.** The check of indexes evaluated their expressions in the superuser's session. A read-only transaction still permits `COPY ... PROGRAM`
and `pg_read_file`.

**Fix.** The superuser scans the table, and passes each row to a temporary `SECURITY DEFINER` function of the table's owner.

**Rejected.** A function can undo `SET ROLE`. A scan as the owner would omit rows under forced row-level security.

**Cost.** One more function call per row and set of settings; not measured.

**Test.** `test_check_of_an_index_runs_its_function_as_the_owner_of_its_table` in `tests/integration/tenants/test_import_settings.py`. It failed
without the fix.
