# A repeated restoration skipped the former timeline that had failed

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The repetition exited 0, and the restore points of that timeline were gone.

**Cause.** Every former timeline of an existing tenant counted as present.

**Fix.** A timeline that is still being restored is restored again, with its stored end. No tenant is undeleted before all its timelines
have records.

**Cost.** Not measured.

**Test.** `test_repeated_restoration_adds_the_former_timeline_that_had_failed` in
`tests/integration/operations/test_unfinished_restorations.py`. It fails on 0.2.0.
