# `backup verify` accepted a copy without the WAL of its restore points

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** `verify` and `restore` exited with 0, and a branch at a retained time then failed.

**Cause.** The check for gaps began at the end of the layers. Below that, it read only the objects that the listing had.

**Fix.** `verify`, `restore` and `roll-back` require gapless WAL from the copy's start. `restore` finishes first, since the tenant's current state needs none of it.
A copy records the gaps that the cluster's own bucket had: otherwise no backup could pass until those restore points had expired.

**Cost.** One more listing per copy, verification and restoration of a timeline. The time was not measured.

**Test.** `test_missing_wal_of_restore_points_is_reported_but_blocks_no_restoration` and `test_wal_that_the_cluster_itself_lacks_is_no_damage_of_the_copy` in
`tests/integration/operations/test_incomplete_copies.py`. They fail on 0.2.0.
