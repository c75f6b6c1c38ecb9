# A rebooted keeper awaited a dead page server

**Found by** an independent tester (a model) of the log.

**Symptom.** One machine with a keeper and a page server was dead, and another with a keeper and etcd rebooted. No primary started,
although the third keeper had run throughout.

**Cause.** The restart of etcd ended the third keeper's corroboration, so the rebooted keeper's cold log needed every page server.

**Fix.** A keeper reports the certificates that it already had while it was corroborated. If etcd and the bucket still list the
exclusion, the other two members have committed nothing without that keeper, and its report replaces those of silent stores. A store
that answers and is ahead still keeps the log cold. `WARM_BY_CERTIFICATE` in `spec/exclusions.pml` checks the rule, and finds a loss
with etcd's list alone.

**Rejected.** Any certificate: a later one can stem from two restored keepers.

**Cost.** The log waits for one request to the dead page server, up to 3 s. The certificates are remembered in memory, so the old wait
remains if the third keeper restarts too.

The first version [lost a commit](certificate-warms-restored-keepers.md) if the bucket was restored too.

**Test.** `test_reboot_with_etcd_beside_a_dead_machine_awaits_no_page_server` in `tests/integration/log/test_cold_logs.py`.
