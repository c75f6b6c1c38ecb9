# Wrong and expired passwords resumed a tenant, and a long user name did not

**Found by** independent testers (models), in the areas `known` and `guards`.

**Symptom.** A wrong password started a tenant that had never run, had over 256 login roles, or had its passwords rotated while
it was suspended. So did an expired password. A user name of over 63 bytes was refused while its tenant was suspended.

**Cause.** The proxy skipped its check without a complete and current list of verifiers. The list had no expiry times, and the
proxy did not truncate the name as PostgreSQL does.

**Fix.** `predict_credential` says what a role will log in with after the start: a generated password, a stored verifier, or
nothing. A suspension stores up to 1,024 verifiers with their expiry times, and always those of `app` and `postgres`.

A suspension also stores the names of renamed default roles, so the check continues after a rotation.

**What remains.** The check is impossible where no running node knows the verifier. SCRAM needs the role's salt and stored key before the
client proves anything, and only a compute can read them from `pg_authid`:

- Before the first start of a timeline that inherits passwords, no compute has read them at that point of the history.
- Every node keeps a copy of a suspended tenant's list, so it must be bounded ([an unbounded one](unusual-login-breaks-suspension.md) let one
  tenant fill all nodes), and a tenant can have any number of roles. Raising the bound from 256 to 1,024 only moved the limit. Refusing
  unlisted roles would lock valid users out, and not suspending the tenant would keep the compute that the check is meant to save.

A store for verifiers that proxies read on demand would cover the second case, and was not built. The manual has always excepted these cases
from its promise. The login is still refused, and the tenant is suspended again after its idle time.

**Cost.** Up to about 170 kB of log state for a suspended tenant, instead of 42 kB. A login that is checked against a generated
password costs the proxy two key derivations. Not measured.

**Test.** `tests/integration/security/test_logins_while_suspended.py`. Its tests of refusals failed without the fix.
`test_wrong_password_does_not_resume_a_tenant_with_many_roles` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.
