# A large verifier or a LATIN1 role name broke suspension

**Found by** an independent tester (a model).

**Symptom.** A verifier of 30 MB made every node grow by 170 MB or more. A login role whose name is not UTF-8 caused endless
swaps instead of a suspension.

**Cause.** A suspension stores the verifiers in the keepers' log state, which every node copies. Only their number was
limited, and protobuf refuses a string that is not UTF-8.

**Fix.** If a verifier exceeds 256 bytes, or a name or verifier is not UTF-8, the tenant is suspended with only the verifiers of `app` and
`postgres`, as one with too many logins is.

**Cost.** A wrong password of another role resumes such a tenant before it is refused.

**Test.** `test_tenant_with_an_unusual_login_is_suspended` in `tests/integration/security/test_agent_queries.py`. Both cases
failed without the fix.
