# A site recovery dropped `--expires`

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The restored tenant never expired.

**Cause.** A restoration is an undeletion, which has no expiry.

**Fix.** The restoration passes an expiry that lies in the future.

**Failed attempt.** The first fix caused two regressions, which an independent tester (a model) found. A restored tenant that expired before
the first `backup create` counted as never restored, so the takeover was refused; it is now exempt if the cluster has purged it and the entry's
expiry and retention have passed. And the expiry of a token without `admin` became the cluster's own, without the 72 hours; it now keeps its origin.

**Cost.** None.

**Test.** `test_restoration_keeps_a_future_expiry` in `tests/integration/operations/test_backup_continuity.py`. It fails on 0.2.0.
The regressions have `test_restoration_keeps_the_72_hours_of_an_expiry_that_a_token_has_set` there, and
`test_recovered_site_takes_over_the_copy_of_a_tenant_whose_expiry_has_passed` in `test_replaced_copies.py`.
