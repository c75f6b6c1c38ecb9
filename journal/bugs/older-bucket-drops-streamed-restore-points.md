# A copy deleted streamed WAL that the cluster had lost

**Found by** an independent tester (a model), on the backup.

**Symptom.** After the cluster's bucket was replaced by an older copy, the next `backup create` lost restore points that the backup had until then.

**Cause.** A copy counted only WAL objects, so WAL in batches was a gap. The garbage collection then deleted every batch below the copy's end.

**Fix.** If a new copy has a gap above the committed copy's end, it first stores that copy's streamed WAL as WAL objects, up to the end of the last gap.

**Cost.** Such a copy reads all batches once. Streamed WAL behind a missing or damaged batch is not kept.

**Test.** `test_copy_keeps_the_streamed_wal_that_the_cluster_has_lost` in `tests/integration/operations/test_incomplete_copies.py`.
