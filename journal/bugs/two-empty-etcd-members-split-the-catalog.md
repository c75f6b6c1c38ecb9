# Two empty etcd members diverged from the third

**Found by** an independent tester (a model).

**Symptom.** Two members started with empty disks while the third was down. After its return, all three served linearizable reads in one
cluster, but only the third had the former keys, and its revision differed (2 of 2 runs).

**Cause.** A majority without a log bootstrapped a cluster. That cluster has the former identifiers and starts in the same term, so Raft
took the third member's log for a prefix of its own.

**Fix.** Members bootstrap only once every configured member has answered that it has no log.

**Cost.** A new or emptied etcd cluster needs all of its members for its first start.

**Test.** `test_empty_members_found_no_cluster_while_another_may_have_a_log` in `tests/integration/operations/test_etcd_members.py`. It
failed without the fix.
