# A reboot during a drain gave up the node's disk

**Symptom.** A deleted history was archived without the end of a draining node that was briefly down, although only that node might have had its last commits.

**Cause.** A node counted as retired whenever it was draining and down, so a timeout made a statement that no operator had made.

**Fix.** `is_retired` is stored only if the node is down when `node drain` begins. Its next start clears the flag.

**Cost.** If a node dies for good during its drain, the operator repeats the command.

**Test.** `test_node_that_goes_down_during_its_drain_is_still_awaited`.
