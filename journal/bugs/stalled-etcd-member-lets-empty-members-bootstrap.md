# A stalled etcd member let two empty ones start a second cluster

**Symptom.** If a member stalled for 1 s while it replayed its log, two members with empty disks formed a cluster without its data.

**Cause.** It then lists every member as never started, and a timeout turned that list into proof.

**Fix.** [An explicit first start](../etcd-lineage.md#the-first-start).

**Test.** `test_empty_members_do_not_bootstrap_while_another_replays_its_log` in `tests/integration/operations/test_etcd_members.py`.
