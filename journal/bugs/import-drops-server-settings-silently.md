# An import dropped the search path, isolation level and job time zone of the source server

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** If the configuration of the server set `search_path`, `default_transaction_isolation` or `cron.timezone`, an unqualified name read another table
in the tenant, transactions ran at `READ COMMITTED`, and jobs were due at other times. No note named them.

**Cause.** The import copied only the parameters that a stored value can depend on.

**Fix.** These three and `default_transaction_deferrable` become settings of the tenant, unless `--set` names them. They are separate from `SourceSettings`,
because the superuser sessions of an import must keep their own search path. If the role, the URL or a missing privilege hides the value of the server, a note
names the parameter.

**Failed attempts.** None.

**Cost.** A value of `cron.timezone` needs one planned swap before the copy.

**Test.** `test_sessions_and_jobs_get_the_defaults_of_the_source_server` in `tests/integration/tenants/test_import_settings.py`. It failed without the fix.
