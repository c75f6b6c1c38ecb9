# A move destroyed a tenant whose retention was shorter than its copy took

**Found by** an independent tester (a model), as a lead on backup and restore.

**Symptom.** The deleted tenant expired before its copy had succeeded, or the next backup dropped that copy before the restoration.

**Cause.** A move starts the retention with its deletion, and nothing connected the two.

**Fix.** `backup create --tenant` holds the tenant before any other step: once deleted, it does not expire until its final copy, or a day
after the last attempt. The entry inherits that time. The manual's move names the tenant once before the deletion, because a retention of a
second can end before the next command starts.

**Failed attempt.** The first fix caused a regression, which an independent tester (a model) found: a restored tenant has no hold and
expired, but a takeover counted the entry's hold, so a recovered site was refused every backup for up to a day. A takeover now ignores holds,
and the index still keeps such a copy. That caused [another loss](rehearsal-replaces-held-copy.md).

**Cost.** A named tenant with a retention below a day can keep its storage, and its copy, for up to a day.

**Test.** `test_move_outlasts_the_shortest_retention` and `test_deleted_tenant_does_not_expire_until_its_copy_has_succeeded` in
`tests/integration/operations/test_moved_tenants.py`. They fail on 0.2.0.
The regression has `test_recovered_site_takes_over_the_copy_of_a_held_tenant_that_has_expired` in `test_replaced_copies.py`.
