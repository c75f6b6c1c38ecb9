# A restore at the wraparound stop limit had no primary

**Found by** an independent tester (a model).

**Cause.** A new timeline is provisioned before it serves, and that needs a transaction id.

**Fix.** Provisioning may use the first million of the three million ids that PostgreSQL reserves for single-user mode. Serving without provisioning was rejected, because a
branch would accept its source's passwords.

**Test.** `test_branch_of_a_tenant_at_the_stop_limit_has_a_primary`.
