# The repair of a branch missed layers that its source had restored

**Found by** an independent tester (a model).

**Symptom.** The bucket was replaced by a copy that lacked a branch and some layers that it had inherited. The source's page server uploaded them again, but `tenant flush` of the branch reported data loss unless its own page server had cached them.

**Cause.** A repair uploads layers under new object keys, and the branch looked only for the old ones.

**Fix.** The repair of a missing manifest looks up each lost layer by its id in the family's manifests. Any repair also uses the keys that the stored manifest has for those ids.

**Failed attempts.** Without the second rule, the owner's repair failed if a follower had first restored an older manifest. The test now forces that order.

**Limits.** The shards of a split get an `ACTIVE` manifest from their ancestor first, and such a manifest cannot safely adopt a relative's objects. They still need their layers on their own page server's disk. That case was not reproduced.

**Cost.** A repair that lacks a layer reads the family's manifests once more.

**Test.** `test_branch_adopts_inherited_layers_that_its_source_has_restored` in `tests/integration/storage/test_rollback_without_check.py`, which failed without the fix.
