# Recovery by pairs, with exclusions

## Problem

A marker is a lower bound of what a keeper acknowledged. It can prove a disk stale, but never current. Yet a rebooted keeper became active 2 s after no
marker had contradicted it, and so lost commits after the restore of a recent snapshot (`bugs/snapshot-from-last-marker-interval.md`). Two further bugs had the
same source: `bugs/old-snapshot-passes-after-64-restarts.md` and `bugs/returned-disk-is-stale.md`.

## Options

| Option | Result |
| --- | --- |
| A timeout (0.1.0) | Loses a commit in the model after 32 states |
| A stale keeper trusts two unproven peers (0.1.0) | Loses a commit in the model after 540 states |
| A marker in etcd before each acknowledgement | Triples the commit latency; see the first bug file |
| Always recover from both peers after a reboot | Safe, but every reboot beside a dead keeper is an outage |
| That, and exclusions | Chosen. While a keeper is dead, the other two prove to each other that it has nothing that they lack |

Within that design:

| Question | Choice |
| --- | --- |
| One exclusion per log, or per keeper | Per keeper. Per log, a release would take two checkpoints for each of thousands of logs, on a path that a failover waits for. Only certificates are per log |
| etcd lists the released exclusions, or the open ones | The open ones, so that an empty etcd proves nothing |
| Who may use a certificate | The excluded keeper too. Otherwise a keeper that returns from a power loss could not replace a peer that has died meanwhile |
| When to exclude | Only if the third keeper does not hear the peer either. With one broken link, both ends would exclude each other, and the third keeper's death would stop the log |
| When to release | As soon as the peer answers, even if it is stale. Waiting for all of its logs would let one stuck log keep the peer out of every quorum |
| How a returned disk learns that it was replaced | By a claim per log at the peers. A flag per disk would make every log stale once the empty disk had recovered or created any |

## What went wrong

- **The first port of the model was too large.** With delayed answers and four keepers, it passed 8 million states at one reboot without an end.
  Quorums and recoveries that take one step leave 0.9 million. The model with delays covers what that omits, without a membership change.
- **Shared memory and all voters' claims seemed to replace etcd.** The model of the witnesses moved the keeper to another machine and back, with a restored copy. That incarnation had
  left no claim, because etcd knew it. The peers' markers therefore stay, and one that the disk lacks makes etcd necessary.
- **A target can become unreachable.** In the simulator, a peer answered and then lost that WAL to damage. The keeper had a target, so it reported no wait, and nobody confirmed its disk.
- **A disk without a marker in etcd lost all proof,** also for a log that it had just recovered during an etcd outage. An existing unit test showed it. Only logs that were proven
  before the record's last incarnation lose it now.
- **An empty etcd made every restarted keeper unproven,** so that losing etcd and one disk needed an operator. An empty record now counts like an unreachable etcd.
- **Random faults found none of four planted bugs in exclusions** in 2,000 schedules each. A directed sequence, `lose_disk_around_exclusion`, finds each within 650.
- **An exclusion of a learner** made the election look up a voter that it lacked. The simulator found it in about 1,000 schedules.

The model found no counterexample if a restored exclusion confirms certificates, at four reboots. The rule stays, because it is cheap and the bound is small.

## Cost

The commit path has one further test, of an empty list. Other figures are from simulated clusters.

| | Before | After |
| --- | --- | --- |
| Requests of an idle keeper to each peer, per second | 1 | 2 |
| A keeper dies beside 3,000 idle logs | Nothing | Under 60 syncs and 120 requests on each peer, within 2 s |
| A crashed process rejoins beside a dead keeper | 2 s | At once |
| A rebooted keeper rejoins beside one that has been dead for 2 s | 2 s | Under 0.1 s |
| An empty disk there | A forced recovery | Under 0.5 s |
| An empty disk rejoins a healthy log | | One more round trip and two more syncs, for its claim |
| A keeper reboots while a peer that was not excluded is dead or stale | Continued, and could lose commits | Waits for that peer, or for `baton node confirm-disk` |

The list of witness peers, their synced markers during an etcd outage and the tracking of etcd's lag are gone. The sector table is no longer needed for safety. It stays, because
a torn write that counted as damage would make a keeper stale after a power loss.

## Limits

- Two undetected older copies at once are a lost majority.
- An exclusion that was released without the third keeper was open again in an older copy of etcd. [The bucket now lists it too](bugs/older-etcd-copy-reopens-exclusion.md),
  so every recovery with a certificate needs object storage.
- An excluded keeper that returns while the third keeper is down, and etcd or object storage too, stays excluded until one of the two failures ends.
- A certificate helps an empty disk only while its holder is active. If that keeper restarts too, both wait for the dead one.
- A restored memory snapshot of a machine passes as a crashed process.

## Searches

Without a counterexample, beside those of `tests/model`, with hash compaction:

| Configuration | States |
| --- | --- |
| A membership change and two reboots | 20.5 million, complete |
| Delays, two exclusions and one reboot | 12.7 million, complete |
| The witnesses, with `ETCD_LOSS` | 40.7 million, complete |
| Delays, two exclusions and two reboots | 35.9 million, stopped |
| Two exclusions and three reboots | 36.7 million, stopped |
| A membership change, two exclusions and one reboot | 22.5 million, stopped |
