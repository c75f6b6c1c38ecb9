# One tenant's statement aborted every agent

**Found by** an independent tester (a model).

**Symptom.** A tenant's superuser replaced a built-in function, so that a query of the agent returned NULL. The agent
aborted, the tenant moved to the next agent, which aborted too, and no tenant had a primary.

**Cause.** The agent parsed results with `std::stoull`, indexed rows and columns without a check, and accepted replies of any
size.

**Fix.** `SqlConnection::fetch_rows` and `fetch_number` check the shape and return a `Status`. A reply above 16 MiB closes
the connection, and error messages are shortened and reduced to valid UTF-8.

**Cost.** None.

**Test.** `test_agent_survives_malformed_query_results` answers the queries with NULL, no rows, 40 MB and invalid UTF-8. It
is in `tests/integration/security/test_agent_queries.py`. It failed without the fix.
`test_agent_survives_malformed_catalogs_in_branches_and_suspensions` does the same for the queries of the marker, the roles, the
database's oid and the passwords. `test_agent_survives_malformed_results_about_its_saved_state_and_blockers` covers those of the agent's schema,
of the saved size and of blocking transactions.
