# `backup roll-back` succeeded without the versions of its time

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** Without versioning, or after the versions had expired, the command exited with 0 and the copy still lacked the purged tenant.

**Cause.** One version of any object from before the time counted as proof.

**Fix.** The command changes nothing without the index of that time, writes it last, and then verifies the copy. Later batches remain and may follow a gap,
so it notes its time in the affected entries, and only earlier batches count as evidence of lost commits.

**Cost.** A roll-back also reads every object. The time was not measured.

**Test.** `test_roll_back_fails_without_the_versions_of_that_time` in `tests/integration/operations/test_backup_rollback.py`. It fails on 0.2.0.
