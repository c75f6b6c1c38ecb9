# A move destroyed a tenant whose retention was shorter than its copy took

**Found by** an independent tester (a model), as a lead on backup and restore.

**Symptom.** The deleted tenant expired before its copy had succeeded, or the next backup dropped that copy before the restoration.

**Cause.** A move starts the retention with its deletion, and nothing connected the two.

**Fix.** `backup create --tenant` holds the tenant before any other step: once deleted, it does not expire until its final copy, or a day
after the last attempt. The entry inherits that time. The manual's move names the tenant once before the deletion, because a retention of a
second can end before the next command starts.

**Cost.** A named tenant with a retention below a day can keep its storage, and its copy, for up to a day.

**Test.** `test_move_outlasts_the_shortest_retention` and `test_deleted_tenant_does_not_expire_until_its_copy_has_succeeded` in
`tests/integration/operations/test_moved_tenants.py`. They fail on 0.2.0.
