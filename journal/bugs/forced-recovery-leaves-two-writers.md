# A forced recovery left two writers

**Found by** an independent tester (a model).

**Symptom.** A partition had two keepers, an agent and a proxy on the side without etcd. After `tenant recover`, both sides
acknowledged commits, and those of the old timeline were discarded.

**Cause.** The controller took unreachable keepers for lost ones, and listed the unconfirmed nodes only after it had switched the
timeline. `tenant restore` did the same.

**Fix.** If no quorum of keepers answers, every proxy or every agent must first show a catalog with the pending successor.
Otherwise the command is refused and names the nodes, unless `--stopped` covers them. The same check follows the switch, and fails
the command.

**Cost.** A recovery with a dead proxy, a dead agent and two unreachable keepers needs `--stopped`. Each role with an unreachable
node adds up to 5 s.

**Test.** The first two tests of `tests/integration/operations/test_forced_recovery.py`. They failed without the fix.
