# A restore without a quorum left keepers `recovering`

**Found by** an independent tester (a model).

**Symptom.** After two keepers had lost their disks and the tenant was restored, they stayed `recovering`, and all their tenants
`degraded`, until the replaced history expired.

**Cause.** The replaced log can recover only from a lost disk, and any incomplete log made its keeper `recovering`.

**Fix.** A sealed log that its peers cannot complete no longer counts. It stays on the keepers, so a disk that returns still
completes the history. Ending it at the surviving WAL was rejected, because `--undo` would then drop commits without notice.

A drain also waited for the history's end, which is never stored. It now skips a log that a majority has lost, once object storage has
the WAL that the drained keeper knows as committed.

**Cost.** After the surviving keeper is drained and removed, one returning disk no longer makes `--undo` possible.

**Test.** `test_keepers_are_up_after_a_restore_without_a_quorum` and `test_keepers_can_be_drained_after_a_restore_without_a_quorum` in
`tests/integration/operations/test_forced_recovery.py`. They failed without their fixes.
