# Stopping an agent emptied unlogged tables

**Found by** an independent tester (a model).

**Symptom.** `baton down` emptied every unlogged table and skipped sequence values. `node stop` of an agent did the same to a tenant with 1 GB of
unlogged rows. Both reported success.

**Cause.** Only a successor asked for a clean stop, so there was none when all agents stopped. With a successor, the agent killed its computes
after 10 s, also in the middle of the copy; the process had a limit of 15 s, the CLI one of 20 s and systemd one of 30 s.

**Fix.** Without a successor the agent stops the primary cleanly itself. It first lets a start that has won its election finish, because that term
has taken over the saved state. All limits now count from the last progress, and systemd's is an hour. The agent writes a report
into its data directory, from which `node stop` and `down` name each tenant that did not stop cleanly, and fail if it loses unlogged rows.

**Failed attempt.** A further independent tester (a model) showed that the command succeeds if a frozen compute's unlogged rows are lost.
Counting every compute that does not answer as having such rows made `down` fail on a frozen cluster that has none, so that was undone.
The agent now looks for initialization forks in the start-up archive and in the data directory. `test_stop_of_an_unresponsive_compute_is_an_error` covers both, and failed without this.

**Cost.** `down` takes as long as the copies. Without a quorum of keepers, an agent's stop takes `hang_timeout` longer.

**Test.** `tests/integration/swaps/test_agent_stop.py`. Its tests failed without the fix.
