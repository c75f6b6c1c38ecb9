# A swap needs a link between the two live keepers (open)

**Found by** an independent tester (a model).

**Symptom.** One keeper is down, and the other two cannot reach each other. Commits continue. If the primary then crashes after an append
that reached only one of them, no successor starts until one of the two faults ends. No data is lost.

**Cause.** Only keepers copy the end of the donor's log to the others. A writer sends nothing below the start of its term.

**Fix.** None was attempted. The shorter log cannot be adopted, because the keeper that is down may have acknowledged the longer one.
The agent would have to relay that WAL, which changes the log protocol and its model.

**Test.** `tests/known_issues/test_open_partition_bugs.py`, which fails.
