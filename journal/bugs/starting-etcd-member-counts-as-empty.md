# A starting etcd member counted as empty

**Found by** an independent tester (a model).

**Symptom.** Two empty members [still bootstrapped](two-empty-etcd-members-split-the-catalog.md) if the third crashed during its start. All three later served linearizable reads with different keys.

**Cause.** etcd serves `/members` while it replays its log: first `null`, then members without client URLs. The launcher took the former for an empty peer, and the latter for proof that its member had never run.

**Fix.** `null` counts as no answer. A peer must list the member without a client URL in 20 further consecutive replies, over 1 s.

**Failed attempts.** None. Requiring the responder's own client URL would block a new cluster, whose first member has none before a quorum exists.

**Cost.** An empty member that finds a running peer and has never run starts 1 s later.

**What remains.** The confirmation is no proof. A peer whose replay stalls for that second while it keeps answering, or whose log ends before the member's first start, is still trusted. Neither was reproduced.

**Test.** `test_empty_members_do_not_bootstrap_while_another_replays_its_log` in `tests/integration/operations/test_etcd_members.py`, with a mock member. Both cases failed without the fix.
