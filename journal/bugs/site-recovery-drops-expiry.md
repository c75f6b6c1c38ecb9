# A site recovery dropped `--expires`

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The restored tenant never expired.

**Cause.** A restoration is an undeletion, which has no expiry.

**Fix.** The restoration passes an expiry that lies in the future.

**Cost.** None.

**Test.** `test_restoration_keeps_a_future_expiry` in `tests/integration/operations/test_backup_continuity.py`. It fails on 0.2.0.
