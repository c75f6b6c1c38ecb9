# A closed source accepted a superuser's schema changes

**Found by** reading the [first guards](closed-source-accepts-superuser-writes.md).

**Symptom.** After "has all data", a superuser's `BEGIN READ WRITE` could create a table or schedule a job in the source. If `--from` named no superuser, it could write any table.

**Cause.** The guards were triggers on ordinary tables, and only a superuser's cutover added them.

**Fix.** An event trigger refuses schema changes, except those of publications and subscriptions. The tables of extensions get the trigger too, except `cron.job_run_details` and Baton's own.
A role that is no superuser guards its own tables. If that fails or would fire an event trigger, the cutover prints a note and continues, as it did without guards.

**Failed attempts.** The first version broke two later commands, which existing tests showed. An import restored the event trigger for an owner that was no superuser in the tenant, and `--back` took the guard's
function for a reason to rename `postgres`. Both now skip the guards.

**Not fixed.** PostgreSQL has no trigger for large objects, and only a superuser can create an event trigger or guard a provider's tables. `tests/known_issues/test_open_import_bugs.py` shows the first two.

**Cost.** The pause of an ordinary role's cutover grows by one `CREATE TRIGGER` per table. A schema change for a reverse subscription needs `SET session_replication_role = replica` in the closed source.

**Test.** `test_closed_database_refuses_the_writes_of_a_superuser_until_it_is_reopened` and the two tests after it in `tests/integration/tenants/test_cutover_write_block.py` failed without the fix.
