# A keeper's disk is stale after one start without it

**Found by** an independent tester (a model), area `keepers`. The bug is open.

**Symptom.** Two keepers start with empty directories, as when their disks are not mounted. One disk returns unchanged, but only a forced recovery ends the outage. No row is lost.

**Cause.** The empty keeper publishes markers although it never votes or acknowledges, and the real disk lacks them.

**Failed attempt.** An empty disk published no marker until one of its logs could recover. The test and the simulator passed. However, a keeper is also a witness of its peers, and the returned disk
counted as current without what the empty one had recorded. An independent tester (a model) lost a commit in two ways, each with an etcd outage and an older snapshot of a second keeper:

- The empty disk had synced that keeper's markers.
- The empty disk had stored that keeper's new incarnation.

Both were closed, but the code showed a third: a peer checks its disk once per process against each keeper, so a check against the empty disk also stands for the returned one.
The attempt was undone, because this bug costs only availability. It had not helped either once the empty keeper recovered any other tenant, since markers belong to a keeper and not to a log.

**Test.** `tests/known_issues/returned-disk-is-stale-after-empty-start` is expected to fail.
