# A keeper's disk is stale after one start without it

**Found by** an independent tester (a model).

**Symptom.** Two keepers start with empty directories, as when their disks are not mounted. One disk returns unchanged, but only a forced recovery ends the outage. No row is lost.

**Cause.** The empty keeper publishes markers although it never votes or acknowledges, and the real disk lacks them.

**Failed attempt.** An empty disk published no marker until one of its logs could recover. The test and the simulator passed. However, a keeper is also a witness of its peers, and the returned disk
counted as current without what the empty one had recorded. An independent tester (a model) lost a commit in two ways, each with an etcd outage and an older snapshot of a second keeper:

- The empty disk had synced that keeper's markers.
- The empty disk had stored that keeper's new incarnation.

Both were closed, but the code showed a third: a peer checks its disk once per process against each keeper, so a check against the empty disk also stands for the returned one.
The attempt was undone, because this bug costs only availability. It had not helped either once the empty keeper recovered any other tenant, since markers belong to a keeper and not to a log.

**Fix.** Markers name their disk, so the empty disk replaces none. Whether it took over a log is recorded per log, as a claim at the peers. The answer of a stale
log proves nothing to a peer, which closes all three holes of the failed attempt. See [the design](../keeper-exclusions.md).

**Test.** `test_returned_disk_is_current_after_a_start_without_it` in `tests/integration/log/test_keeper_reboots.py`.
