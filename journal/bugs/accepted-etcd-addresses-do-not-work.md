# `configure` accepted addresses with which etcd exited

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** A `--host` in another case than in the URL, or a host name as `--listen-host`, made etcd exit. A URL with a final slash was
refused without being named.

**Cause.** Nothing checked that `members` has the member itself, and etcd listens only on IP addresses.

**Fix.** A member without a log is refused unless `members` has its id and port. The launcher resolves a listen name, and final slashes are
dropped.

**Cost.** None.

**Test.** `tests/integration/operations/test_configure.py`, and `test_etcd_listens_on_a_host_name` in
`tests/integration/operations/test_host_names.py`.
Seen to fail without the fix.
