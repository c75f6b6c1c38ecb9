# `catalog restore` revived the rotated passwords of a deleted tenant

**Found by** an independent tester (a model).

**Symptom.** A tenant was rotated and deleted during an object storage outage. After the loss of etcd, `catalog restore` and
`tenant undelete`, the old password worked.

**Cause.** The backup's records of deleted tenants were not compared with the keepers' `credentials_version`. The keepers also
learned of a rotation only in the next term, so a running tenant had the same gap.

**Fix.** Those records are corrected like the others. The agent publishes the version after a rotation, which returns once a
quorum has it.

**Cost.** A rotation takes up to 0.5 s longer.

**Test.** `test_deleted_tenant_of_an_older_backup_keeps_no_rotated_password` in
`tests/integration/operations/test_restored_records.py`. It failed without the fix.
