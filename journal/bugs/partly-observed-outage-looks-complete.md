# An outage that a controller had partly missed looked complete

**Found by** an independent tester (a model), on health and the console.

**Symptom.** An outage of 25 s was recorded as 8 or 13 s, at the time of the controller's return.

**Cause.** The event had the observed duration alone, and the time at which it was recorded.

**Fix.** Its duration has `or more` if the controller missed the start or the end, and its time is that of the last observation.

**Cost.** None.

**Test.** `test_outage_that_ends_without_a_controller_is_recorded_at_its_time` in `tests/integration/operations/test_tenant_health.py`. Seen
to fail without the fix.
