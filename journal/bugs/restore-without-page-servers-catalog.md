# A restore leaves no primary while the page servers cannot reach etcd (open)

**Found by** an independent tester (a model; storage).

**Symptom.** With every page server of the tenant cut off from etcd, `tenant restore` replaces the timeline, and no primary starts on the new one. Nothing is lost: the tenant starts once the page servers reach etcd.

**Cause.** A page server attaches a timeline only with its catalog record, which names the keepers.

**Why it is open.** No fix was built. Refusing the restore until the new page servers have confirmed the pending successor would be small, but `test_undo_has_every_commit_acknowledged_by_nodes_without_etcd` requires
a restore to take effect in this state. Otherwise the page servers need the record from another source than etcd, with rules for its age.

**Test.** `test_restore_keeps_a_primary_while_the_page_servers_cannot_reach_etcd` in `tests/known_issues/test_open_storage_bugs.py`, an expected failure that also checks the start after the reconnection.
