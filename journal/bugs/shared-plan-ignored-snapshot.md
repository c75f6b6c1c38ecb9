# A shared plan ignored its snapshot

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A session with an imported snapshot found a row under a key that it did not have in that snapshot. New sessions counted the rows of a partition
that was being detached.

**Cause.** The planner decides by the snapshot whether to use an index with `indcheckxmin`, and whether to omit such a partition. Another session adopted the
plan regardless.

**Fix.** A plan that has met either is private to its session.

**Failed attempts.** None.

**Cost.** Plans on a table with such an index are not shared until the index is rebuilt or its catalog row is frozen. Not measured.

**Test.** The two tests of snapshots in `tests/integration/sessions/test_plan_inputs.py`. Both failed without the fix.
