# The failed restoration of a branch blocked every purge

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `tenant delete --purge` of unrelated tenants exited 0 and freed nothing.

**Cause.** A retained timeline without a manifest may belong to any family.

**Fix.** The restoration stores the family with the record.

**Cost.** One more read per restored timeline.

**Test.** `test_failed_restoration_of_a_branch_blocks_no_other_purge` in `tests/integration/operations/test_unfinished_restorations.py`. It
fails on 0.2.0.
