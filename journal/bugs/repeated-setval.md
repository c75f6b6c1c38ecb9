# A repeated request ran `setval` twice

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A function reset a sequence and kept running while another session inserted rows. After a crash the proxy repeated the call, and the same values
were committed again. `pg_terminate_backend` was repeated too.

**Cause.** These functions take effect without a commit, but wrote no record that forbids the repetition. The functions that did write one did so when their
expression was initialized, which can be in an earlier request.

**Fix.** Patch 72 lets the extension act before each call of a built-in function. `setval`, signals, resets of statistics, restore points, `lo_export` and the
removal of an origin now write the record, also in a parallel worker. A signal waits until its record is durable, unless the session signals itself.

**Failed attempts.** None.

**Cost.** A request that a crash interrupts after such a call gets `08007` instead of being repeated. A request's first signal waits for one flush. Not
measured.

**Test.** `tests/integration/compute/test_volatile_functions.py`, which also fails for a volatile built-in function that it does not classify. Its tests of
crashes, cursors and workers failed without the fix.
