# A branch that was newer than the bucket's copy needed its inherited layers on the disk

**Found by** an independent tester (a model).

**Symptom.** After a return to the copy, `tenant flush` of the branch failed for layers that the copy had, and advised dropping the branch's commits.

**Cause.** The repair counted only the layers of the shard's own stored manifest as stored, and the copy has none.

**Fix.** The shard joins its family again like a new branch, and keeps the uncached layers that exist and that another member lists. If a deleter aborts that creation, the repair starts again.

**Cost.** The family's deletions wait during the repair. Layers that the branch wrote itself must still be on the disk: without a manifest, the keepers' WAL does not replace them.

**Test.** `BranchRestorationTest` in `pageserver_test`, and `test_branch_that_the_copy_lacks_keeps_its_uncached_inherited_layers` in
`tests/integration/storage/test_object_storage_rollback.py`, which failed without the fix.
