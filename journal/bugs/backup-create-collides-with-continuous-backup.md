# `backup create` failed beside a continuous backup with "another backup has begun"

**Found by** an independent tester (a model), as a lead on backup and restore.

**Symptom.** With some latency to the second bucket, the command failed right after a tenant's deletion.

**Cause.** The running backup wrote the index between the new run's read and its first write.

**Fix.** A run repeats that read and write up to five times.

**Cost.** None.

**Test.** `test_move_beside_a_continuous_backup_waits_for_the_final_copy[300]` in `tests/integration/operations/test_moved_tenants.py`. It
fails with that error on 0.2.0.
