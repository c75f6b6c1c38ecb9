# An etcd that was restored with a keeper's disk vouched for it

**Found by** an independent tester (a model) of the log.

**Symptom.** One machine with etcd and a keeper was restored from a backup of its stopped state. The tenant then served without an
acknowledged commit, although a keeper with an intact disk had it.

**Cause.** etcd's marker of a clean shutdown made the disk continuous, so one peer's answer sufficed. The model restored disks, but
never etcd's markers.

**Fix.** That marker counts only once a peer confirms that etcd is no older copy: one connection of the peer to etcd has lasted from the
life of the stopped incarnation until after the new one has asked. Until then the disk is unproven, and recovers by pairs as after a
power loss. The pending confirmation is not stored, so a second shutdown cannot launder the first. `witnesses.pml` has the rule, and
`ETCD_RESTORE` gives a counterexample without it.

In the model, a peer's marker that the disk lacks also withdraws the pending proof if etcd has lost the keeper's record. `DiskVerifier::check_peer_marker` does that by raising
`previous_continuity_incarnation`, which `confirm_shutdown` later copies. Without those two lines, the three searches of the tests and the one with `ETCD_LOSS` (46.9 million states) find no loss either.

**Rejected.**
- The session of the catalog's watch. A frozen peer, or one whose etcd has lost power, notices its end only after a timeout. The peer
  instead watches its own marker, and waits until the same connection delivers one that it has made after the question.
- Finding one's own last marker after a reconnection, or etcd's Raft term. The backup can be later than the former, and a snapshot's
  restoration resets the latter.
- Deleting the clean-shutdown proof. A planned reboot during which another keeper dies would then stop writes.

**Cost.** If a keeper's machine reboots, etcd restarts too and the third keeper is missing, the tenant waits for that keeper or for
`baton node confirm-disk`. The tester's script began with that very case, so its set-up now restarts the keeper without a reboot.
Each keeper has one more watch on etcd. The confirmation takes up to 50 ms in the simulated cluster; not measured on real nodes.
A peer of 0.2.0 confirms nothing.

**Test.** `test_clean_shutdown_in_an_older_copy_of_etcd_proves_no_disk` in `tests/integration/log/test_keeper_restored_etcd.py` failed
without the fix. `RestoredMachineTest` covers the second shutdown and the peer that has not noticed the end of its session. The unit
tests' `change_options` reboots all keepers at once, and now waits for their recovery.
