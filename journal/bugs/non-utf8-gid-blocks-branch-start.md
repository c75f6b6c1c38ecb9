# A prepared transaction's LATIN1 identifier kept a branch from starting

**Found by** an independent tester (a model).

**Symptom.** The branch failed in term after term with "syntax error at end of input".

**Cause.** The agent's session had `client_encoding=UTF8`, so libpq refused to quote the identifier, and the agent sent
`ROLLBACK PREPARED` without it.

**Fix.** The session has `client_encoding=SQL_ASCII`, so values of shared catalogs pass through as the stored bytes.

**Cost.** None.

**Test.** `test_branch_rolls_back_a_blocker_whose_identifier_is_not_utf8` in
`tests/integration/security/test_agent_queries.py`. It failed without the fix.
