# The steps that `cutover --back` printed for a new table could not work

**Found by** an independent tester (a model), on imports.

**Symptom.** The source's copy of the table failed with "permission denied", and each `--back` closed the tenant before it failed on the checksum.

**Cause.** `baton_reverse` could read no table, and `--back` did not look at the subscription's tables.

**Fix.** `--back` gives the role `BYPASSRLS`, and access to the published tables whose copy is pending. Comparisons omit these grants.
Before it closes the tenant, `--back` names the tables that the subscription lacks,
and waits for those that it is copying.

**Failed attempt.** The first fix granted `pg_read_all_data`, a regression that an independent tester (a model) found: the password that the source
stores could read `pg_authid` and `pg_user_mapping`. `test_reverse_role_reads_no_credentials` failed with it.

**Cost.** That password can read the new tables until `--back` completes. Their copy starts only once `--back` has run.

**Test.** `test_printed_steps_copy_a_new_table_back` in `tests/integration/tenants/test_return_to_source.py` failed without the fix.
