# Stalled disks of the keepers replaced a healthy primary

**Found by** an independent tester (a model) of the core.

**Symptom.** The disks of two keepers stalled for 8 s, or one beside a dead keeper. The agent replaced the primary as after a crash, which emptied its unlogged tables.

**Cause.** The agent's probe took keepers that answer for a working quorum, and so attributed the pending flush to the compute.

**Fix.** `LogState` has `has_pending_writes`: WAL of that log waits for the keeper's disk, or its journal can queue none. The time of a stalled probe does not count
while the keepers without that flag form no quorum. A hung compute sends no WAL, so it is still replaced beside slow disks.

**Cost.** One more field. Keepers of 0.2.0 do not set it.

**Test.** `test_stalled_disks_of_the_keepers_replace_no_primary` in `tests/integration/proxy/test_stalled_commits.py`. Both cases failed without the fix.
