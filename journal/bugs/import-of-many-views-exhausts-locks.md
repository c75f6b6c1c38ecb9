# An import's repeated refreshes can exhaust the lock table

**Found by** an independent tester (a model), in the area `follow-up fixes`. The bug is open, and no fix was tried. No release has it.

**Symptom.** An import fails after its copy with "out of shared memory" if the materialized views that call a function with a string body together need
over 40,000 locks. Nothing is lost.

**Cause.** The [fix of fallback values](cutover-stores-fallback-of-emptied-view.md) refreshes those views again in one transaction. That fix stays, because
its bug stored wrong values without an error.

**Possible fix.** Commit after each refresh, which needs the `DO` block as a query of its own.

**Test.** `tests/known_issues/test_open_import_bugs.py` is expected to fail.
