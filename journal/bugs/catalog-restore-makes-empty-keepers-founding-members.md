# After an incomplete catalog restoration, a tenant served on two empty logs

**Found by** an independent tester (a model) of the log.

**Symptom.** After `catalog restore --skip-unreachable`, a tenant that only the backup listed returned later, and started on two keepers
without its WAL. An acknowledged commit was missing, although one disk had it.

**Cause.** An empty disk counts as having all logs once it has joined those of the catalog. For a log that appears afterwards in its
first generation, the keeper takes itself for a founding member that has only missed the creation. A restoration adds records of old logs.

**Fix.** Each record that a restoration writes names its timeline in `reinstated_timeline`, and a keeper creates a missing log of that timeline
as stale. That includes retained histories, and complete restorations, which can follow an older copy of etcd. A later timeline of the tenant is not affected.

**Rejected.** Withholding the verdict while the catalog is incomplete would block the creation of tenants. An invented generation could
collide with that of a skipped keeper.

**Cost.** A keeper that really has missed the creation needs both peers after a restoration: without clocks, its disk looks like an
empty one that has listed an older etcd. If another disk is lost too, the tenant needs `tenant recover`, which keeps the third keeper's WAL.
Keepers of 0.2.0 ignore the field.

**Test.** `test_empty_keeper_does_not_count_as_new_for_a_tenant_that_the_restoration_adds_later` in
`tests/integration/operations/test_disaster_recovery.py` failed without the fix.
