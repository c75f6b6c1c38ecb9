# The steps that `cutover --back` printed for a new table could not work

**Found by** an independent tester (a model), on imports.

**Symptom.** The source's copy of the table failed with "permission denied", and each `--back` closed the tenant before it failed on the checksum.

**Cause.** `baton_reverse` could read no table, and `--back` did not look at the subscription's tables.

**Fix.** The role has `pg_read_all_data` and `BYPASSRLS`. Before it closes the tenant, `--back` names the tables that the subscription lacks,
and waits for those that it is copying.

**Cost.** The password that the source stores can read all of the tenant's data, not only its changes.

**Test.** `test_printed_steps_copy_a_new_table_back` in `tests/integration/tenants/test_return_to_source.py` failed without the fix.
