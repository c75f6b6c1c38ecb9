# An agent that froze during a start or a clean stop kept its tenant down

**Found by** an independent tester (a model) of swaps.

**Symptom.** The tenant accepted no write for as long as the agent was frozen, beside an idle candidate.

**Cause.** The compute's heartbeats keep its term from the release of the postmaster on. But only the agent publishes READY, ends a
clean stop and enforces their deadlines.

**Fix.** A compute that is not yet published, or is stopped, holds a lease of 4 s, which the agent renews on the socket of the start gate. At
its expiry the proposer exits, and the keepers report silence. A stop that still commits WAL finishes first, so the unlogged tables
survive. It does not resume, because a successor may know of the stop and would discard later unlogged writes.

A compute that has only handed its sessions over has saved nothing yet, so its gateway resumes them after 4 s instead. A stop
command that arrives afterwards does nothing.

**Cost.** An agent whose event loop stalls for 4 s during a start loses that term. Four system calls a second in each primary.

**Test.** The three tests of `tests/integration/swaps/test_frozen_agent.py` failed without the fix.
