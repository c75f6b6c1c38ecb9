# The first `tenant recover` of a cold log failed

**Found by** an independent tester (a model) of the log.

**Symptom.** With a rebooted keeper and a page server that was down, the recovery failed with "awaits pageserver-2". A repetition succeeded.

**Cause.** A keeper confirmed the release of a cold log at once, but compared it with object storage only at the first read, which it refused.

**Fix.** The keeper replies after that comparison.

**Cost.** While the bucket is down, a restore or a recovery of a cold log waits 5 s longer.

**Test.** `test_first_attempt_succeeds` in `tests/integration/operations/test_recovery_of_cold_logs.py` failed without the fix.
