# Usage kept an outdated size after a restart

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A tenant grew and was suspended, and the cluster restarted. `current_bytes` kept the earlier size until the next write.

**Cause.** Only the agents' counters and the controller's memory knew that a write had followed the measurement.

**Fix.** A sample has the commit position that it includes. Before each upload, the leader compares that with the keepers' position.

**Cost.** One request to each tenant's keepers per upload interval, and one measurement of every tenant after the upgrade. Not measured.

**Test.** `test_size_includes_writes_that_no_agent_has_reported` in `tests/integration/tenants/test_usage_accuracy.py`. It failed without the fix.
