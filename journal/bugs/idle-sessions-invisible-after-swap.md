# Idle sessions were invisible after a swap

**Found by** independent testers (models).

**Symptom.** Right after a swap, `pg_stat_activity` listed 0 to 300 of 2,500 idle sessions. They escaped
`pg_terminate_backend`, did not prevent a rename of their database, and did not count toward `CONNECTION LIMIT`.

**Cause.** A proxy reopens 200 idle sessions per 100 ms, so that they do not delay waiting requests, and the compute answered
those requests meanwhile.

**Fix.** The gateway registers a moved session as soon as its `OpenSession` arrives. Whatever lists sessions waits until 1 s
after the term's first session and 500 ms after the last moved one. Ordering the requests in the proxy instead would delay
every statement, and would not cover a second proxy. The sessions of a proxy that is frozen or cut off for longer appear when
it returns, and [stay in their database](session-reaches-another-database.md).

The test also showed that `pg_stat_activity` listed pooled backends that had not served a session yet. It now omits them.

**Cost.** In the first second of a term, and while sessions arrive, `pg_stat_activity`, logins with a connection limit, and
statements that drop, rename or copy a database wait, for at most 10 s.

**Test.** `test_first_statements_after_a_swap_see_idle_sessions` in `tests/integration/sessions/test_session_identity.py`.
Both cases failed without the fix.
