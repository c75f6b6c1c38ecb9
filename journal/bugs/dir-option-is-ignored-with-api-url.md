# `--dir` was ignored with `BATON_URL`

**Found by** an independent tester (a model), in the area of management.

**Symptom.** `baton --dir OTHER tenant delete NAME --purge` purged the tenant of the cluster in `BATON_URL`.

**Cause.** The variable took precedence over the command line.

**Fix.** The command is refused unless each URL is that of a controller of the directory's cluster.

**Rejected.** Preferring the directory would silently replace a limited token with the cluster secret.

**Cost.** Two tests in `test_api.py` passed an empty `--dir` to show that they need no directory. They now run in an empty working directory.

**Test.** `test_url_and_directory_must_name_one_cluster` in `tests/integration/operations/test_arguments.py`. It failed without the fix.
