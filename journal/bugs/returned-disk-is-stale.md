# A keeper's disk was stale after one start without it

**Found by** an independent tester (a model), area `keepers`.

**Symptom.** Two keepers started with empty directories, as when their disks are not mounted. One disk returned unchanged, but only a forced recovery ended the outage.

**Cause.** The empty keeper published markers although it never voted or acknowledged, and the real disk lacked them.

**Fix.** An empty disk is provisional. It publishes no marker until one of its logs can recover, a log is created on it, or it has no log to recover.

**Failed attempts.** At first a provisional disk was a witness of its peers. The previous disk then returned without their markers, and confirmed a peer's older snapshot, which lost a
commit; an independent tester (a model) showed that. A provisional disk now syncs no marker for a peer, and gives no answer that could activate a peer's log.

**What remains.** Markers belong to a keeper, not to a log. If the empty keeper recovers another tenant from other peers, the previous disk is stale for all tenants.
A verdict per log would need the peers to store, and to carry through their own recoveries and membership changes, which disk has been active in that log. That is not built;
`tests/known_issues/test_open_bugs.py` shows the case.

**Cost.** One more sync and one more round of polls in a rebuild; not measured. `KeeperState` has a new field, which an earlier release ignores.

**Test.** `test_disk_returns_after_its_keeper_has_started_without_it` in `tests/integration/log/test_keeper_disks.py` failed without the fix.
`rollback_test.cc` also checks that an older copy, and a disk whose replacement has recovered, are still stale.
