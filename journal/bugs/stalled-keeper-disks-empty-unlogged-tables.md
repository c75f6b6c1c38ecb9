# Stalled disks of the keepers replaced a healthy primary

**Found by** an independent tester (a model) of the core.

**Symptom.** The disks of two keepers stalled for 8 s, or one beside a dead keeper. The agent replaced the primary as after a crash, which emptied its unlogged tables.
A stopping agent gave up its clean stop after 10 s instead of 5 minutes, with the same loss.

**Cause.** The agent's probe and the clean stop took keepers that answer for a working quorum, and so attributed the pending flush to the compute.

**Fix.** `LogState` has `has_pending_writes`: WAL of that log waits for the keeper's disk, or its journal can queue none. The time of a stalled probe does not count
while the other keepers form no quorum. A hung compute sends no WAL, so it is still replaced beside slow disks. A clean stop waits while no quorum flushes its pending writes.

**Failed attempt.** At first the probe counted only the keepers that its agent reaches. Another independent tester (a model) cut that agent off from one keeper and stalled a second:
no write succeeded in 123 s, although another agent had a working quorum. An unreachable keeper now counts as writable unless a writable one has excluded it.

**Cost.** One more field, which keepers of 0.2.0 do not set.

**Open.** A third independent tester (a model) showed that the primary is still replaced if the dead keeper is not excluded: when both faults come together, or the keepers cannot reach etcd.
The first version covered that case, and `test_stalled_disks_of_the_keepers_replace_no_primary` now waits for the exclusion. The agent would have to ask the other candidates which keepers they reach.
If instead the stalled keeper is excluded first, the writer falls silent, and a candidate is elected before its next heartbeat. The scripts are
`dead-keeper-after-stalled-disk-empties-unlogged-table` and `released-keeper-exclusion-empties-unlogged-table` in `tests/known_issues`.

**Open regression.** If the disks of all keepers stall, the proxy has no sign of a backend's flush. The needless swap ended such a request after 15.7 s, and now nothing does
(`tests/known_issues/flush-behind-stalled-disks-exceeds-wait-limit`). The fix stays, because the swap lost rows. The keepers would have to report their pending writes to the proxies; that was not tried.

**Tests.** `test_stalled_disks_of_the_keepers_replace_no_primary` and `test_primary_moves_to_an_agent_that_reaches_a_quorum_with_working_disks` in `tests/integration/proxy/test_stalled_commits.py`,
and `test_stop_waits_for_keepers_with_stalled_disks` in `tests/integration/swaps/test_agent_stop.py`. Each failed without its fix.
