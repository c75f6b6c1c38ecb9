# The console's plot and search omitted replicas

**Found by** an independent tester (a model), on health and the console.

**Symptom.** The line `all` stayed at 0 with 600 transactions/s on a replica, and a search for a replica's agent found no tenant.

**Cause.** Both used only the primary.

**Fix.** The plot adds each replica's latest sample to the primary's, and the search includes the replicas' agents.

**Cost.** Not measured.

**Test.** `test_traffic_includes_replicas` in `tests/integration/operations/test_tenant_health.py`, and
`test_search_finds_the_agent_of_a_replica` in `tests/integration/operations/test_console_health.py`. Seen to fail without the fix.
