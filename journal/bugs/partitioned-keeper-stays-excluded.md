# A keeper that was cut off from its peers stayed excluded after one of them died

**Found by** a model, as a limit of the design of [exclusions](../keeper-exclusions.md).

**Symptom.** A reached the writer, etcd and the bucket, but neither B nor C. After C's death, no write succeeded until A and B reached each other.

**Cause.** B released its exclusion of A only after A had answered, and needed a further answer for A's incarnation.

**Fix.** While a log has no quorum among the peers that answer, B reads the silent peers' markers in etcd. A new marker starts the release. Two more, after both lists
have recorded it, end the exclusion with their incarnation: the first could be a delayed write of a former process. `spec/exclusions.pml` has the step, and `WITHOUT_INCARNATION_OF_MARKER` loses a commit.

**Failed attempt.** The first version postponed every new exclusion for 3 s after such a marker. The simulator found keepers that rebooted 2 s after a peer's death and waited.
That delay now applies only while a log needs the peer.

**Open regression.** An independent tester (a model) showed that the release also begins if A reaches only etcd and the bucket. If C and then B lose power, they then wait for A, which
they did not before (`tests/known_issues/released-exclusion-blocks-rebooted-majority`). That needs one more fault than the fixed bug, so the fix stays. Untried: release only once a writer reports that it reaches A.

**Cost.** Five reads of etcd per second and silent peer while a log lacks a quorum. In the simulator, writes resume within 6 s.

**Tests.** `test_keeper_that_is_cut_off_from_its_peers_forms_a_quorum_after_one_dies` in `tests/integration/swaps/test_keeper_partition.py` failed without the fix. `PartitionedKeeperTest` covers the incarnation and a single marker.
