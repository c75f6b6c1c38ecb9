# No replica started while an in-place tablespace existed

**Found by** an independent tester (a model).

**Symptom.** Each start ended with `PANIC: unexpected directory entry found in pg_tblspc/`.

**Cause.** A standby accepts such directories only with `allow_in_place_tablespaces`, which a tenant typically sets in one session.

**Fix.** A standby with Baton's storage manager omits the check (patch 31).

**Cost.** None.

**Test.** `test_replica_starts_with_an_in_place_tablespace` in `tests/integration/compute/test_replica_start.py`. It failed without the fix.
