# A small agent made undeletions and branches of larger tenants fail

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After an agent with `compute_memory=512MB` was added, `undelete`, `branch` and `set --storage-quota` of a tenant with `--memory 2GB` failed,
although two agents could run it. `undelete` has no option that avoids this.

**Cause.** Placement and repair ignored an agent's memory, and the check of the settings then required even unchanged ones to fit every candidate.

**Fix.** An agent whose `compute_memory` is below an explicit `shared_buffers` is no initial candidate while a larger one accepts tenants, and repair prefers larger ones. A creation
applies its options before the placement. Settings must fit one candidate, and each one that the previous settings have fitted.

**Failed attempt.** At first repair excluded such agents too. An independent tester (a model) showed that a tenant could then be left with one candidate, and that an agent
just above `shared_buffers` still blocked a creation. Another showed that a candidate that repair had added then blocked more memory.

**Cost.** A small agent can still be a candidate, and then runs the tenant beyond its budget.

**Test.** The first two tests of `tests/integration/tenants/test_agent_capacity.py`. Both failed without the fix.
