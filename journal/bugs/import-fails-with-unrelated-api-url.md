# An import with `--dir` failed because of an unrelated `BATON_URL`

**Found by** an independent tester (a model) of imports and cutovers.

**Symptom.** If `BATON_URL` was no API URL of the cluster and the source's server set `search_path`, the import failed after its trial.

**Cause.** The import creates its tenant with the secret in the cluster's directory, but changed the tenant's settings through `BATON_URL`.

**Fix.** It uses the directory for both.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_import_stores_server_defaults_despite_an_unrelated_api_url` in `tests/integration/tenants/test_import_settings.py`.
