# A tenant that could not start was `ok` after 30 s

**Found by** an independent tester (a model), on health and the console.

**Symptom.** In a bucket outage, the health returned to `ok` 34 s after a failed connection, and the next connection failed again.

**Cause.** Nothing repeated the start of a suspended tenant without a client, so the agent dropped the error after 30 s.

**Fix.** The error stays until a retry succeeds. The agent repeats a failed start after 30 s. If only a login's read of the roles has
failed, it repeats that read every 3 s, because a login without a password must not resume the tenant.

**Cost.** A tenant whose start has failed resumes once without a client.

**Test.** `test_failed_login_is_reported_until_its_cause_is_gone` and `test_failed_start_is_repeated_without_a_client` in
`tests/integration/operations/test_tenant_health.py`.
Seen to fail without the fix.
