# A page server without etcd expired history by an old retention

**Found by** an independent tester (a model).

**Symptom.** After `tenant set --retention 7d` had succeeded, a later point was lost within seconds, because the owner could not
reach etcd.

**Cause.** `expire_old_history` used the cached record.

**Fix.** Before each expiry the owner refreshes its catalog, and uses that record. Without etcd, nothing expires.

**Cost.** One read of etcd for each expiry, which concurrent ones share. History grows during an etcd outage. Not measured.

**Test.** `test_page_server_without_etcd_expires_no_history` in `tests/integration/tenants/test_retention.py`. It failed without
the fix.
