# A move or an undeletion returned the rows of another history

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** A second move after an abandoned one served the abandoned rows. After a site recovery, `tenant undelete` returned the other
cluster's.

**Cause.** A restoration added a second history to a tenant id, and an undeletion took the one with the most former timelines.

**Fix.** A restoration refuses a tenant that has continued on both sides before it changes anything, and names the timeline that it
undeletes. Among diverged histories that 0.2.0 has stored, an undeletion takes the one that ended last.

**Cost.** Such a tenant must be purged first, or left out with `--tenant`.

**Test.** `test_second_move_is_refused_until_the_abandoned_one_is_purged` and `test_restoration_adds_no_second_history_to_an_active_tenant`
in `tests/integration/operations/test_moved_tenants.py`. They fail on 0.2.0. `tests/integration/operations/test_site_model.py` generates
further sequences.
