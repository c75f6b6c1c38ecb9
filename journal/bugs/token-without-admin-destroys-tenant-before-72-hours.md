# A token without `admin` destroyed history before 72 hours

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With a short retention, a tenant that such a token had deleted or restored could soon not be returned.

**Cause.** Only purges and shorter retentions were delayed.

**Fix.** A history that such a token ends, also through an expiry, has `min_retention_seconds` of 72 hours. An administrator's purge ends it,
and so does the end of the retention after an administrator's deletion.

**Cost.** Such histories use storage for 72 hours.

**Test.** `test_history_that_a_token_ends_outlasts_a_short_retention` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
