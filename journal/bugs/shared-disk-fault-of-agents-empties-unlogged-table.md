# Open: a disk fault of all agents replaces a working primary

**Found by** an independent tester (a model) of the core.

**Symptom.** The writes of all agents failed for 1 to 2 s. At the end of the second, sixth or seventh such fault, the primary was fenced without a clean stop, which emptied its unlogged tables.

**Cause.** The agents' verdicts on their disks end up to a check interval apart. `TenantSupervisor::drain_primary` acts on its outdated one, and skips the clean stop.

**Fix.** None was tried. The agent could check its disk again before the handover, and try a clean stop first.

**Test.** `tests/known_issues/shared-disk-fault-of-agents-empties-unlogged-table`, an expected failure that depends on timing.
