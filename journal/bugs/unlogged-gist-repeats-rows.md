# An unlogged GiST index repeated rows after a planned swap

**Found by** an independent tester (a model).

**Symptom.** After two planned swaps, an index scan returned rows several times, and an `INSERT` never ended.

**Cause.** Unlogged GiST pages use a counter in place of LSNs. A clean stop saves them in the WAL, which gives each page a real LSN but leaves its split
sequence number (NSN) as it was. Once the counter had passed the WAL position, a page's NSN exceeded its parent's LSN, which GiST takes for a concurrent split.

**Fix.** The download of a saved page resets its NSN: no split is in progress at a clean stop. Doing it at the download also repairs pages that an earlier
release saved.

**Cost.** One more copy of each downloaded page in memory; not measured.

**Test.** `test_unlogged_gist_index_returns_each_row_once_after_planned_swaps` in `tests/integration/storage/test_copied_indexes.py`. It failed without the fix.
