# A primary stayed on a machine whose only page server could not read the log

**Found by** an independent tester (a model).

**Symptom.** With one page server cut off from the keepers and the primary's agent cut off from the other, writes stopped for 20 s.

**Cause.** The agent's check of its page servers accepted one that could not read WAL.

**Fix.** The check that decides about a handover requires access to the log, for the current agent and for the successor.

A page server lacks that access from the first round of requests that no keeper answers. A new primary is checked every 0.5 s for its first 10 s.

**Failed attempts.** At first only an ingest error counted, and writes resumed 15 s after a crash. Each upload to object storage let the page server advance, which cleared
the error for the 3 s of its next round of timeouts, so most checks passed.

**Cost.** Up to 15 more status requests per shard after each start.

**Test.** Both tests with `cannot_read_the_log` in `tests/integration/swaps/test_pageserver_obstacles.py`, and `LogReaderTest.ArchivedWalIsNoAccessToTheKeepers`. The first failed without any fix.
The one with a crash depends on when an upload comes, and passed in its one run with the partial fix.
