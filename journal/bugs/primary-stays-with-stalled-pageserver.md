# A primary stayed on a machine whose only page server could not read the log

**Found by** an independent tester (a model), area `history`.

**Symptom.** With one page server cut off from the keepers and the primary's agent cut off from the other, writes stopped for 20 s.

**Cause.** The agent's check of its page servers accepted one that could not read WAL.

**Fix.** The check that decides about a handover requires access to the log, for the current agent and for the successor.

**What remains.** The fix is partial, and the bug is open. If the primary also crashes, its agent still starts the next one, whose start-up archive took 4.4 s
in one run. The first write came after 14.6 to 15.4 s in seven of seven runs; the rest of that time is not diagnosed.

**Cost.** None.

**Test.** `test_primary_leaves_a_machine_whose_only_pageserver_cannot_read_the_log` in `tests/integration/swaps/test_pageserver_obstacles.py`. It failed without the fix.
