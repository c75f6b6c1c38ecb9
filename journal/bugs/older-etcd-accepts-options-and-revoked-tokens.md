# An older etcd accepted options and revoked tokens

**Found by** an independent tester (a model) of the log, from a limit in `../etcd-lineage.md`.

**Symptom.** etcd and all cached catalogs returned to an older copy, and the cluster started while object storage was down. A revoked
token worked, and `catalog restore` later discarded a confirmed `--protect`.

**Cause.** Only the backup in the bucket knew a later change, and an etcd that could not be compared with it counted as current.

**Fix.** Tokens and updates of tenants need an etcd that is proven or **corroborated**. A controller that has compared etcd with the
backup tells the keepers, which hold that fact in memory and tell later controllers. While one of those processes runs, its cache
rejects an older etcd. Other operations need the bucket anyway.

**Rejected.** Requiring the comparison in each controller process: one restart during an outage of the bucket would stop the API.

**Cost.** If all controllers and keepers restart while object storage is down, tokens get 503 and `tenant set` fails until it is back.
`--log-quota` stays possible, because it admits writes during that outage, and [a restoration keeps it](catalog-restore-discards-log-quota.md). Each
controller sends each keeper one request a second. Keepers of 0.2.0 hold no corroboration.

**Test.** `test_options_and_tokens_await_object_storage_only_after_a_restart_of_all_nodes` in
`tests/integration/operations/test_diverged_etcd.py` failed without the fix.
