# A stop during a suspension reported a loss

**Symptom.** `baton down` failed with "did not stop cleanly and restarts as after a crash, with empty unlogged tables: Connection refused". The tables were intact.

**Cause.** The agent's stop waited for the suspension's clean stop, and then began its own on the compute that the suspension had just killed. That failure replaced the first result.

**Fix.** No stop begins on an ended compute, and the agent's stop accepts one that is complete.

**Test.** `test_stop_during_a_suspension_is_clean` in `tests/integration/swaps/test_agent_stop.py`.
