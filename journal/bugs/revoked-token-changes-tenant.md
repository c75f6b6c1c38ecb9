# A revoked token changed a tenant

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A request that waited for the tenant's lock took effect after `token revoke` had returned.

**Cause.** The token was checked only when the request arrived.

**Fix.** An operation has its token's revision and expiry. Each step before the commit checks them, and the commit's transaction is conditional
on the revision. So is the creation of a token by a token.

**Cost.** One more read of etcd per step of a token's operation; not measured.

**Test.** `test_revocation_ends_an_uncommitted_operation` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
The simulation has the planted bug.
