# Former addresses kept nodes apart

**Found by** an independent tester (a model) of the log, and one of deployments.

**Symptom.** After a keeper had moved, its peers polled the old address for all tenants, as long as a deleted tenant's log was sealed. And after
etcd had returned to a copy from before the page servers moved, they stayed unreachable. A controller that had been unregistered while it was cut off could
lead unseen, and ignored `backup stop`.

**Cause.** A copy of an address replaced its source. A keeper stored one address for each peer, from the log that it had polled last, and no
repair updates a sealed log. A node registered once for each process, and node records do not count in the check for an older etcd.

**Fix.** Keepers and the catalog's restoration take an address from the node's record. After each new session with etcd, a node registers again if
its record is missing or older than its own registration. It leaves a later one alone: otherwise a revived process would take the address from its successor.

**Remainder.** A page server that reads a sealed log still uses the addresses of its configuration, so it needs one keeper that has not moved.

**Cost.** One read of etcd for each node and session. A node that was unregistered while it was cut off registers again, as after a restart.

**Test.** `test_sealed_log_with_a_former_address_does_not_divert_the_polls_of_other_logs` in `tests/integration/log/test_keeper_addresses.py` and
`test_node_registers_again_in_a_copy_of_etcd_that_has_its_former_address` in `tests/integration/operations/test_outdated_etcd.py` failed without
the fix. The first passed while the old address refused connections, so it now has a socket that never answers.
