# `status` showed no tenant and exited with 0 while etcd was down

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** In a copy of the deployment's directory in which no command had run, `status` listed only the etcd members. `tenant url` and
`psql` failed.

**Cause.** The CLI read `catalog_peers` only from `cluster.toml`, but a deployment has them in `site.toml`. `status` replaced the error by
an empty catalog.

**Fix.** The CLI also uses the peers of `site.toml`. Without any catalog, `status` prints the nodes that it knows and exits with 1. It warns
if it shows the directory's own copy.

**Cost.** Not measured.

**Test.** `tests/integration/operations/test_status_without_etcd.py`.
Seen to fail without the fix.
