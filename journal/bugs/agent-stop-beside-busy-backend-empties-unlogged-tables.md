# An agent's stop beside an uninterruptible query emptied the unlogged tables

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** While one session compared two large arrays, `node stop` emptied every unlogged table of its tenant, and reported that afterwards.

**Cause.** The clean stop gives up when a process does not end within 5 s. After SIGTERM the primary cannot stay, so it ended as in a crash.

**Fix.** A stop after which the primary ends in any case (SIGTERM, a deletion, a restore) makes such a process wait in a signal handler. It does so only without
a lightweight lock and outside a critical section, so the pages are in a state that crash recovery could produce, and its transaction never commits.
The stop commits a later transaction id, because the paused one may be in unlogged rows but in no WAL record. If a process cannot be paused, a stopping agent waits for it
up to `stop_keeper_timeout` while the primary serves.

**Regression.** The first fix waited 5 s for the pause after 5 s for the end. An independent tester (a model) saw clients get `no primary after 10 s` beside a frozen backend.
Both waits now share the 5 s. `test_agent_stop_beside_a_frozen_backend_fails_no_other_client` shows it.

**Rejected.** An exit from the signal handler would run PostgreSQL's cleanup inside an interrupted allocation. Waiting alone loses the rows beside a query that takes hours.

**Cost.** A stopping agent can run for `stop_keeper_timeout` beside a process that neither ends nor pauses. It then still empties the tables and says so.

**Test.** `tests/integration/swaps/test_uninterruptible_backend.py`: `test_final_stop_*` and `test_agent_stop_waits_*`. They failed without the fix.
