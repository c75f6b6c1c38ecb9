# One outage was listed twice

**Found by** an independent tester (a model), on health and the console.

**Symptom.** If the first controller died during an outage, the second recorded it at its end, and the first again after its restart.

**Cause.** The first live controller records an outage, and a restarted one does not know what the others have recorded meanwhile.

**Fix.** Of overlapping outages that different controllers have recorded, the list of events has only the longest.

**Cost.** None.

**Test.** `test_outage_that_two_controllers_have_recorded_is_listed_once` in `tests/integration/operations/test_tenant_health.py`. Seen to fail
without the fix.
