# Open: a suspended tenant whose clients are refused gets no outage event

**Found by** an independent tester (a model), on health and the console.

**Symptom.** With all of its agents down, the tenant's clients are refused and `status` says `unavailable`, but its events have no `outage` afterwards.

**Cause.** A controller observes only the tenants that a keeper or an agent reports as busy. Only a proxy knows that a client was refused.

**Rejected.** Observing all suspended tenants would describe thousands of them every second, and record an outage for each that nobody
has tried to use. A fix needs the proxies to report the tenants whose clients wait.

**Test.** `tests/known_issues/test_open_event_bugs.py`, as an expected failure.
