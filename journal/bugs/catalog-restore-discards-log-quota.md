# `catalog restore` discarded a log quota that was set on an older etcd

**Found by** a model, as the remainder of [an earlier fix](older-etcd-accepts-options-and-revoked-tokens.md).

**Symptom.** etcd and all cached catalogs returned to an older copy, and the cluster started while object storage was down. `tenant set --log-quota`
succeeded, and the later `catalog restore` returned to the backup's quota.

**Cause.** The restoration took one copy of the catalog, and no record showed whether a differing quota was older or newer.

**Fix.** While etcd is not corroborated, the controller first writes the key `quota_requests/NAME/BYTES`. The restoration keeps the older etcd's quota if the key of that value
has a revision above the last change that both copies have, which their lineages give.

**Rejected.** A refusal, as for other options. Only a higher quota admits writes during that outage.

**Cost.** In that state the command first waits 3 s for the corroboration, and leaves one empty key per value.

**Limits.** The backup's quota still returns if the controller dies between the restoration's removal of the older record and its write of the new one, or if the copies have no lineage key in common.

**Test.** `test_restoration_keeps_a_log_quota_that_was_set_on_an_older_copy_of_etcd` in `tests/integration/operations/test_diverged_etcd.py` failed without the fix.
The next test there checks that an earlier quota does not return.
