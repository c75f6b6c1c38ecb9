# A page server behind a lagging keeper delayed a swap by up to 31 s

**Found by** an independent tester (a model) of swaps.

**Symptom.** The primary's agent reached only one page server, which reached only the keeper that this agent did not. After a crash, the first write took up to 31 s.

**Cause.** That keeper polled its peers once when its writer became silent, and then only after their uploads. The page server also remembered only one unresponsive keeper,
so after each empty reply it waited for timeouts of the other two.

**Fix.** A keeper whose writer is silent polls its peers whenever a read has waited in vain. A reader skips every keeper that has timed out, and probes those while it has only one left. The case now takes under 1 s.

**Failed attempt.** With the reader's change alone, the first write took 8 to 41 s.

**Cost.** While a log's writer is silent and a page server reads it, its keepers poll each other several times a second.

**Test.** `tests/integration/swaps/test_pageserver_behind_lagging_keeper.py`. It failed without the fix.
