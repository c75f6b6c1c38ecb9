# A small agent made undeletions and branches of larger tenants fail

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After an agent with `compute_memory=512MB` was added, `undelete`, `branch` and `set --storage-quota` of a tenant with `--memory 2GB` failed,
although two agents could run it. `undelete` has no option that avoids this.

**Cause.** Placement and repair ignored an agent's memory, and the check of the settings then required even unchanged ones to fit every candidate.

**Fix.** An agent whose `compute_memory` is below an explicit `shared_buffers` is selected only while no larger one accepts tenants. A creation applies its
options before the placement. Settings that need no more memory than before must fit only one candidate.

**Cost.** Such a tenant can have fewer than three candidates. A candidate that is too small already stays one.

**Test.** The first two tests of `tests/integration/tenants/test_agent_capacity.py`. Both failed without the fix.
