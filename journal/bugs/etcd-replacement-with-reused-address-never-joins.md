# A new etcd member with the lost one's IP address never joined

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** It logged that etcd already had three members.

**Cause.** A member counted as running if anything answered at its URL. The request reached the new member's own listener.

**Fix.** An empty member list, or a reply with another member's id, shows that the member is gone.

**Cost.** One further request during a replacement.

**Test.** `test_lost_member_is_replaced_although_another_answers_at_its_address` in `tests/integration/operations/test_etcd_members.py`.
Seen to fail without the fix.
