# A command refuses because of an outdated probe

**Symptom.** `tenant recover` listed the WAL ends of two restarted page servers, and then failed with "no page server is reachable". One test failed in about 1 of 25 runs.

**Cause.** The controller probes each node every 250 ms, and commands trusted a failed probe from before the node's start.

**Fix.** Each operation, and each call to a group of nodes, first probes the nodes that count as down. Doing that for a frozen or unreachable machine would
delay every command by the probe's timeout of 2 s. Such a node instead always has a probe outstanding, which it answers when it continues.

**Test.** `test_command_sees_a_node_that_has_just_restarted` fails on 4c35059.
