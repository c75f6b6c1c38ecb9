# Wrong and expired passwords resumed a tenant, and a long user name did not

**Found by** independent testers (models).

**Symptom.** A wrong password started a tenant that had never run, had over 256 login roles, or had its passwords rotated while
it was suspended. So did an expired password. A user name of over 63 bytes was refused while its tenant was suspended.

**Cause.** The proxy skipped its check without a complete and current list of verifiers. The list had no expiry times, and the
proxy did not truncate the name as PostgreSQL does.

**First fix.** `predict_credential` says what a role will log in with after the start: a generated password, a stored verifier, or
nothing. A suspension stores up to 1,024 verifiers with their expiry times, and always those of `app` and `postgres`.

A suspension also stores the names of renamed default roles, so the check continues after a rotation.

That left out the first start of a timeline that inherits passwords, and any role beyond the list, which
[must be bounded](unusual-login-breaks-suspension.md). Raising the bound from 256 to 1,024 had only moved the limit.

**Fix.** The proxy has a page server [read the role from `pg_authid`](../passwords-from-pages.md). The list is gone.

**Test.** `tests/integration/security/test_logins_while_suspended.py`.
