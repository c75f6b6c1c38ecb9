# Crashes behind a prepared transaction ended the replicas

**Found by** an independent tester (a model).

**Symptom.** While an old prepared transaction existed, a few crashes of a primary with many savepoints made its replica exit with
"too many KnownAssignedXids".

**Cause.** At a term's first checkpoint, PostgreSQL forgets only the interrupted transactions that precede the oldest prepared one.

**Fix.** Patch 44 forgets every id that belongs to no prepared transaction.

**Cost.** One pass over the replica's known ids in each swap; not measured.

**Test.** `tests/integration/compute/test_replica_after_crashes.py`. It failed without the fix.
