# The CLI kept a controller that could not reach etcd

**Found by** an independent tester (a model).

**Symptom.** While one machine was partitioned from the others but not from the operator, `tenant flush` failed until that machine's controller was killed.

**Cause.** The CLI chose, and remembered, the first controller that answered a status request.

**Fix.** `NodeStatus` has the field `is_catalog_stale`. The CLI uses a controller that sets it only if no other answers in the same round of probes.

**Failed attempts.** None.

**Cost.** While no controller reaches etcd, each command reads the node list and probes all controllers. A controller of an earlier release counts as current.

**Test.** `test_command_uses_a_controller_that_reaches_etcd` in `tests/integration/operations/test_nodes_without_etcd.py`. It failed without the fix.
