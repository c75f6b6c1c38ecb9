# Keeper states that no witness can tell apart

**Found by** an independent tester (a model) of the log. All cases stay open, with tests in `tests/known_issues`. A model checked
the arguments against the code; only those marked "Spin" have a counterexample from a search.

## Two losses

In each pair, every disk and process that is left has the same state.

| History that loses a commit | History that must continue |
| --- | --- |
| C and etcd are down. A and B are copied, commit, lose power and are restored. No store had the commit | The same without the commit and the restore: two power losses during an outage |
| A is excluded, and etcd and the bucket are copied. C is cut off. A returns and commits with B. A dies, B loses its disk, and both copies are restored | A stays dead, C is cut off for a while, B loses its disk, and etcd and the bucket restart |

Both take two restores and lose a majority of the commit's disks or witnesses. A refusal in the first case would stop every tenant after a power
loss of two machines, and only a write to a third store before each acknowledgement could separate them. A refusal in the second would need
C to have followed etcd or the bucket without interruption, which the loss of a machine with a keeper and an etcd member can prevent.

## A snapshot with memory

B's machine is copied with its shared memory while C and etcd are down. A and B commit, A dies, and B returns to the copy. Every disk and process that is left has the same state as
after a crash of B's process before that commit, or, if the process is resumed too, after a pause. Only A saw anything later. A refusal would need both peers after every restart and
pause of a keeper, so that one dead keeper would stop the tenant. `test_keeper_that_is_restored_with_its_shared_memory_loses_no_commit` shows the loss.

## Two waits

**A restarted keeper beside an empty and a dead one.** C's process restarts, B is empty and A is dead. C has the same disk and the same
markers if it was rebuilt on another machine without etcd, committed there with B, and returned: only A and B stored that claim (Spin).
So the wait stays, but `baton node confirm-disk` did not end it, because the confirmed keeper still needed a peer that is not stale.
Now it does, and `status` names the command. Test: `RecoveryTest.ConfirmationEndsWaitOfRestartedKeeperBesideEmptyAndDeadOnes`.

**A reboot beside a dead keeper while the bucket is down.** B needs C's certificate, and etcd's list alone may be an older copy from before
the release. Accepting it from a C that has followed etcd since the certificate is safe for that exclusion, but B then misses an exclusion of its own
that only the bucket lists, and a later recovery loses a commit (Spin, two exclusions, also with three further conditions). This is no proof that
no rule exists. `confirm-disk` ends the wait.

An excluded keeper that returns while the bucket and the third keeper are down waits for the same reason: a release in etcd alone is undone
by a restore of etcd (Spin: `WITHOUT_BUCKET`). If B released in etcd alone and committed with A, then a restore of etcd, the death of A and the loss of B's disk would leave C with
a certificate that both lists confirm. That is also the state in which A has stayed dead and B must recover from C. B can reach no other store in which to record the release, so one of the
two histories has to wait, and the one that loses nothing by waiting does. Test: `test_returned_keeper_forms_a_quorum_during_an_object_storage_outage`.
