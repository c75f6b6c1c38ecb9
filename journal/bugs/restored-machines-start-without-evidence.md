# Restored machines accepted writes while a store with later commits was down

**Symptom.** After a restore of every machine, a tenant started if the bucket or the page server with its later commits did not answer, if
only a shard other than the first had them, or if the restored log was a longer fork. Its new commits were later lost.

**Cause.** A timeout or an error counted as "no later data", and only shard 0's LSNs were compared.

**Fix.** [Cold logs](../cold-logs.md).

**Test.** `tests/integration/log/test_cold_logs.py`.
