# Usage omitted the WAL before a swap

**Found by** an independent tester (a model), in the area of management.

**Symptom.** `wal_bytes` lacked most of the WAL of a tenant whose primary was replaced right after its writes.

**Cause.** An agent counted WAL only at its probes, twice a second, and a successor counts from its own start.

**Fix.** After a primary has ended, its agent reads from the keepers where the next term starts, or where the log is suspended, and counts the rest.

**Cost.** At least one request to the keepers per term.

**Test.** `test_wal_before_a_crash_is_counted_once` in `tests/integration/tenants/test_usage_accuracy.py`. It failed without the fix.
