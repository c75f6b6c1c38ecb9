# The purge of a branch deleted the layers of a missing manifest

**Found by** an independent tester (a model) of the core.

**Symptom.** A tenant's manifest was missing, and page servers with empty disks had created it again. The purge of its branch then deleted 30 of the
tenant's 31 layers, and the tenant did not start after the original manifest had returned.

**Cause.** The new manifest satisfied the family check and listed none of those layers. Its series of generations protected them only from the
shard's own search for orphans.

**Fix.** No relative deletes an object that a live shard wrote in an earlier series, or that the ancestors of such a shard wrote.

**Remainder.** Layers that a missing branch had inherited from another timeline are protected only if the repeated branch lists them too.

**Cost.** Those objects stay until their tenant's purge; not measured.

**Tests.** `test_purge_of_a_branch_keeps_the_layers_of_its_sources_missing_manifest` failed without the fix.
`SiblingKeepsTheAncestorsLayersForAShardThatWasCreatedAgain` has the split.
