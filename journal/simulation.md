# Deterministic simulation

**Problem.** Unit tests cover the races that their author thought of, the model checks a description rather than the
code, and real clusters run a few faults per second. The keeper's random fault test had no swap policy, term check or
membership change, and a network of constant latency. `tests/simulation` replaces it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Drivers | Run the roles' coroutines on a simulated Asio, or write small drivers around the state machines | Small drivers. The roles' own drivers are therefore not simulated, and the copies can drift |
| Partitions | Drop messages, or hold them | Hold them, as TCP does. That yields the late attaches and votes that dropping never delivers. Loss is a separate fault |
| Fault times | Independent, or tied to elections | Both, since an election lasts only a few round trips |
| Invariants | Only what clients see, or also every quorum that could form now | Both; see the next table |
| Planted bugs | Switches in production code, or substitutions in a copy | Substitutions. One file is compiled per bug |

Schedules until a planted bug is found (3 s of faults each), as the simulation was sharpened:

| Bug | Independent faults | With per-agent partitions and faults after a win | With the quorum invariants |
| --- | --- | --- | --- |
| Donor chosen by `flush_lsn` alone | over 4,000 | 3,778 | 3,778 |
| Recovery forgets the term | over 4,000 | 3,532 | 736 |
| Joint quorum ignores new members | over 4,000 | 11,446 | 289 |
| Attach accepts an older term | over 4,000 | over 15,000 | 552 |
| Superseded incarnation counts | over 4,000 | over 15,000 | 2,194 |

## Bugs found

Each has a unit test of its scenario.

1. **Two winners of one term (P2),** once in 300,000 schedules, without a disk fault. X wins term T among the old
   members, and one reply is delayed. Z gets T from the third old member and, in the joint configuration, from the new
   one. The membership change sees a new majority at term T and completes. Z repeats its request, which a keeper
   grants again to the same nonce, and wins T too. An election now moves to the next term when its configuration
   changes during the vote. `ElectionTest.CollectsVotesForTheNextTermInANewerConfiguration`
2. **A log without a quorum forever, after one disk loss.** A learner reported ACTIVE before its recovery was durable,
   was killed, and returned as a stale member. `RecoveryTest.ReportsActiveOnlyOnceRecoveryIsDurable`
3. **A writer that never commits again.** It remembered incarnations that keepers had reported and then lost with
   their power; with a clock that does not advance, their successors can be lower. A view now uses only the latest
   states, which is all that the rule needs. `ProposerTest.ForgetsAnIncarnationThatAPowerLossUndid`
4. **Eight split votes in a row,** among candidates of equal rank. Their random delay expired before the keepers
   reported silence. `SwapPolicyTest.SeparatesCandidatesOfEqualRankAfterASplitVote`
5. **A catch-up that never fits** into the prepared segments; only with segments smaller than those in production.
   `ProtocolTest.CopiesUncommittedTailThatExceedsPreparedSegments`
6. **A writer that never commits again, after a keeper replacement,** once in a million schedules. It kept the last state of
   the removed keeper, which named incarnations of the members' earlier disks. After a wipe and a clean restart, or after 64
   restarts, those are outside a member's lineage, so it stopped counting. Only keepers of the current configuration now
   supersede. `QuorumViewTest.LastStateOfARemovedKeeperSupersedesNoLaterDisk`
7. **The same symptom** in a paused writer that learned of a keeper's removal and return in one batch. It had dropped that
   keeper's notification, and then preferred the one before it to the attach reply.
   `ProposerTest.KeepersThatLeaveAndReturnOnTheSameConnectionAreEligible`
8. **A keeper that exits after every start,** once in 260,000 schedules of 10 s or more. A batch ended at a sector boundary, and a
   power loss kept all of it but its padding. Replay accepted it, and each later read across it took the recycled segment's old
   bytes for a damaged record. Such a batch now counts as torn. `JournalTest.BatchWithOldContentInPlaceOfItsPaddingIsTorn`

**A wrong guess.** The schedules that lose two keepers at first allowed any kind of loss, expecting a refusal rather
than a wrong log. Three of 300,000 lost a commit: a rollback that the witness cannot see, a second lost disk and a
lagging third keeper. Both copies of the commit were gone, which exceeds P1's minority, so those schedules were
narrowed to wiped disks. Where the rollback is a file-level copy, the keeper does know of it, and recovery could refuse
to count a copy as intact while another voter is stale. That is not implemented.

**Second reader's verdict: the narrowing was too wide.** The manual promised a refusal for any two empty, corrupt or
older disks. It now excludes a rollback that the witness cannot see, and half of those schedules again corrupt and roll
back disks in every way that it can see. With every schedule in that mode, seed 26050 lost a commit: a rolled-back keeper
answered its peers as intact before the witness's verdict arrived, and an empty and a lagging keeper recovered from it.
A keeper now counts as stale in that rule until it has read the witness
(`RecoveryTest.OlderCopyAndEmptyDiskStayInactiveWhileWitnessIsSlow`). Waiting 2 s for an unreachable witness in every
case failed the test of a restart without etcd, so only a file-level copy waits for a retry. After the fix, 106,000
schedules in that mode (17,693 with two lost keepers) had no safety violation, and 40,000 of the usual mix passed.

## Results

One million schedules with 1 s of faults each (`simulate --seconds 1`, seeds 0 to 999,999, about 4.5 ms of CPU each,
10 threads) had 11.7 million faults, 2.0 million won terms, 14.2 million commits, 590,000 membership changes and
121,000 reads sent to a replaced primary. **Three failed.**

| Seeds | Code | Failures |
| --- | --- | --- |
| 0 to 599,999 | With fixes 1, 2, 3 and 5 | 422456: bug 4 |
| 600,000 to 999,999 | With all five fixes | 631982 and 889361: the forgotten vote below |

4,000 schedules with 20 s of faults passed before fix 4. The longest recovery of a passing schedule took 9.96 s before
that fix and 9.48 s after it. Later changes to the code change what a seed does.

All million were then run again on commit `b29f96e`, which has the fix below: **none failed,** and the longest recovery
took 9.74 s.

With all eight fixes and the rule for a lost tail, on commit `619bcf1`, **none of the million failed.** They had 11.6 million faults,
2.0 million won terms, 13.5 million commits, 596,000 membership changes and 125,000 reads sent to a replaced primary, and the
longest recovery took 4.68 s. 100,000 schedules with 10 s of faults had one false alarm (below). Longer schedules are the better
search: 360,000 of 10 s or more found bug 8, bug 6 again and both false alarms, and 750,000 of 3 s found nothing new.

### A forgotten vote depended on the clock

The keeper's documentation had listed this as a limit. A keeper votes in an incarnation that no peer
has stored, loses its disk, and recovers from its peers during a witness outage. The simulated wall clock never
advances, so its new incarnation can be lower, and the forgotten vote still completes an election. In seed 631982 one
term had two winners; the keepers refused the second one's attach. Both seeds pass with an advancing clock. The clock
stays stopped in the simulation, because no promise should depend on it.

Two remedies were rejected. An empty disk could wait for the witness, which delays recovery while etcd is down and
does not cover a rollback. Or a keeper could count only once a quorum has stored its incarnation, which costs a round
trip at each start and is not possible for a log that is created while its peers are down.

The fix needs no order between the two incarnations. Until a quorum of peers has stored its incarnation, a keeper's states
list its disk's lineage, and a state stops counting once another keeper names an incarnation outside that list. Both
seeds failed on the commit before and pass with it. The cost is liveness in one rare case: a peer that knows only an
incarnation of a lost disk disqualifies the keeper until the two have exchanged a poll.

`plant_bugs.py` found all 22 of its bugs on `619bcf1`, each within 10,000 schedules. Three more were tried and at first left to unit tests:

| Bug | Result |
| --- | --- |
| Commit below the term's start | Not found in 15,000 schedules of 3 s and 8,000 of 20 s |
| Witness marker ignored | Found once at seed 2,445 under an earlier fault mix, but not in over 4 minutes under this one; the peers' markers usually expose the rollback too |
| Bug 1 above | Too rare for the default run |

More schedules would not have fitted into CI. Each of the three needs four or five faults in one order, so a share of the schedules
now run such sequences, with random targets and timing. The invariants are unchanged. The three bugs were then found at seeds 90, 98 and 210,
and five new bugs in the rules for copies and damage within 2,800 schedules. A reader that takes other logs' records, which one log
per keeper could never expose, is found at seed 0. Two older bugs, the donor chosen by `flush_lsn` and the superseded incarnation, then took
minutes, and got sequences of their own.

## A lost tail

One of 106,000 schedules missed P4's 10 s. A membership change removed the only keeper that had the elected, uncommitted
tail. The term waited out its start timeout, which an earlier failure had doubled to 8 s, and then came the keepers'
silence timeout and a split vote.

A timeout on the tail's progress would also fire on slow disks. The agent instead abandons the term when a quorum is attached
and no attached keeper has had the tail for 1 s, and it elects again without a backoff. In 200,000 schedules with 3 s of
faults, this rule alone reduced the recoveries over 5 s from 32 (the longest 9.92 s) to one, which is the next case.

## A recovery that the witness undoes

In seed 88046 a rolled-back keeper recovered during a witness outage. With the stopped clock its new incarnation was lower
than its lost disk's marker in the witness. A second keeper was wiped, the first restarted, read the marker and declared
itself stale again, and the log refused writes. The keeper cannot tell this from the opposite order, in which the marker's
incarnation acknowledged commits after the recovery, so the refusal is right and is now a stated limit. The simulation counts
such a keeper as lost. A second reader accepted that, and asked for the check that the witness is updated in the end, without
which a bug could suppress all later disk losses.

## Two false alarms

Seed 4054198 (10 s of faults) reported a lost commit. A flipped bit in a keeper's last synced batch looked like a torn write, which
is the stated limit, and for which the simulation turns on `strict_recovery`. It had not: its trial replay met a sync failure that
was still armed in the copied disk, and took the damage for evident. The first guess, a later batch that a power loss dropped, was
wrong.

In seed 7090017 a keeper exited without an injected fault, it seemed. Its disk had been wiped after a bit flip and then restored from
a snapshot with that flip. Snapshots now carry that mark.
