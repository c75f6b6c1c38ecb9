# A bucket outage appeared in a tenant's health only after 71 s

**Found by** an independent tester (a model), on health and the console.

**Symptom.** Under 50 writes/s, the tenant stayed `ok` for over a minute of an outage.

**Cause.** Only a failed upload was reported, and a log with little WAL uploads once in up to 80 s.

**Fix.** A keeper with WAL to upload reads its record in the bucket every 5 s. A failure counts for each log that has such WAL. Uploading more
often was rejected, because it would multiply a quiet tenant's objects by 16.

**Cost.** One read per keeper in 5 s. A bucket that refuses only writes still appears with the next upload.

**Test.** `test_bucket_outage_is_reported_before_the_next_upload_is_due` in `tests/integration/operations/test_tenant_health.py`. Seen to fail
without the fix.
