# A minority's wrong clock dated a restore during an upgrade

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Three of nine nodes were upgraded from 0.2.0, on a machine whose clock was an hour ahead. An upgraded controller with a correct clock dated a restore by
theirs, and `--at` then selected the replaced history.

**Cause.** [An earlier fix](silent-node-discards-its-clock-reading.md) omitted nodes without a reading from the controller's majority. That included running nodes of 0.2.0, which report no time.

**Fix.** A node that answers without a time agrees with every local time. Nodes that have never answered stay omitted.

**Cost.** Until most nodes are upgraded, a controller follows its own clock, as that of 0.2.0 does. Another independent tester (a model) showed that
its wrong clock then dates a restore, beside four correct nodes and four of 0.2.0. The readings cannot tell the two cases apart if two machines disagree, so that stays open.

**Test.** `ClusterTimeTest.NodesThatReportNoTimeCountTowardTheMajority`, which does not cover the controller's probe. The tests have no program of 0.2.0, so the tester's
script with that release was run separately: it failed before the fix and passes with it.
