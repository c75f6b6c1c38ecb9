# A controller's restart shortened a recorded outage

**Found by** an independent tester (a model), in the console.

**Symptom.** The event covered only the time after the restart.

**Cause.** Open outages were only in memory.

**Fix.** The controller saves them in the file `outages` after each observation. One that has ended at its restart, or that it has
not observed for 5 minutes, is recorded up to the last observation.

**Cost.** One unsynced write per second during an outage.

**Test.** `test_recorded_outage_includes_the_time_before_a_controllers_restart` in
`tests/integration/operations/test_tenant_health.py`.
Without the fix it fails earlier, because it waits for that file.
