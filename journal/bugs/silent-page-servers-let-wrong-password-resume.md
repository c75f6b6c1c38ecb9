# A wrong password resumed a tenant while its page servers were silent

**Symptom.** If no page server answered the proxy within 3 s, any login started the suspended tenant.

**Cause.** The proxy then left the check to the compute, so that a valid login would survive a partition between
proxies and page servers.

**Fix.** The proxy asks the tenant's candidate agents to relay the read of `pg_authid`. If none can, no agent could
start the tenant either, and the login waits and then fails with `57P03`. The compute still decides if a page server
answers with a permanent error, so a catalog that the page server cannot parse locks nobody out.

**Failed attempt.** The first version reported nothing when the relay failed. No start was tried, so such a tenant's
health stayed `ok`. The agent now records the relay's error as a start error.

**Tests.** The last two in `tests/integration/security/test_logins_while_suspended.py`.
