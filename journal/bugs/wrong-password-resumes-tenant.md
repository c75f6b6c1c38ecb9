# Wrong and expired passwords resumed a tenant, and a long user name did not

**Found by** independent testers (models), in the areas `known` and `guards`.

**Symptom.** A wrong password started a tenant that had never run, had over 256 login roles, or had its passwords rotated while
it was suspended. So did an expired password. A user name of over 63 bytes was refused while its tenant was suspended.

**Cause.** The proxy skipped its check without a complete and current list of verifiers. The list had no expiry times, and the
proxy did not truncate the name as PostgreSQL does.

**Fix.** `predict_credential` says what a role will log in with after the start: a generated password, a stored verifier, or
nothing. A suspension stores up to 1,024 verifiers with their expiry times, and always those of `app` and `postgres`.

The check remains impossible where no node knows the verifier: before the first start of a timeline that inherits passwords, and
for other roles of a tenant above that limit, which bounds what every node keeps of a suspended tenant.

**Cost.** Up to about 170 kB of log state for a suspended tenant, instead of 42 kB. A login that is checked against a generated
password costs the proxy two key derivations. Not measured.

**Test.** `tests/integration/security/test_logins_while_suspended.py`. Its tests of refusals failed without the fix.
`test_wrong_password_does_not_resume_a_tenant_with_many_roles` in `tests/known_issues/test_open_session_bugs.py`
shows what remains open.
