# Ingest waited 20 s for a frozen keeper after an outage

**Found by** an independent tester (a model).

**Symptom.** When only two keepers returned from an outage, some tenants wrote again only after 18 s.

**Cause.** The reply timeout doubled after each round of timeouts, to allow for slow networks, and was then spent on the keeper that had not returned.

**Fix.** It grows only if a keeper has answered a small request since the previous round.

**Cost.** On a slow network it takes one more round to grow.

**Test.** `LogReaderTest.OutageDoesNotLengthenTheTimeout` in `log_client_test`. It failed without the fix.
