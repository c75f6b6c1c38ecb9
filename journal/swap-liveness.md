# Deciding that a primary is lost

A swap must follow every failure within seconds, yet a slow keeper, a storage outage or a starved machine must
cause none. A timeout alone cannot tell these apart.

## Heartbeats

The compute's proposer sends them, not the agent. If the agent did, a frozen agent would cost a healthy compute
its term, and a frozen compute would keep it. The agent sends them only while the compute starts.

A keeper refuses to depose a writer that it hears. That leaves a hole: with one keeper dead and the writer cut
off from a second, the third vetoes every election although the writer can never commit. The writer therefore
slows its heartbeats to one per 2.5 s while no quorum answers. Having it exit instead would turn every outage of
two keepers into a swap and a cold cache.

Measured once each with nftables in a network namespace, until writes resumed: 1.9 s with the keepers' replies
dropped, 1.6 s with the writer's packets dropped, and 4.8 s in the minority case above.

## Hangs behind a live proposer

| Option | Outcome |
| --- | --- |
| `SELECT 1` with a timeout | Rejected: 1 s fires under CPU starvation, 5 s misses the 2 s target for a freeze, and a stuck WAL flush goes unseen |
| A write as the probe | Rejected: an idle tenant would produce WAL, and the log quota refuses it |
| Look at why the probe is late | Chosen |

The agent counts a late probe only while the backend is not runnable, a keeper quorum and a page server answer,
and the log does not advance. A process in the stopped state needs only 0.75 s. The probe flushes WAL only when
it finds the same unflushed WAL twice. It counts timer intervals, not elapsed time, so an agent that was itself
frozen does not blame the compute. A verdict only requests an election, and the compute is killed after the win.

With the agent and its compute pinned to one core beside 24 busy loops, and with two keepers or both page
servers frozen for 8 s, the term did not change.

## Competing candidates

Ranks are 200 ms apart, and the silent writer's own agent is last. A proxy's request does not skip the rank:
after a zone loss only two keepers vote, two candidates would split them, and both would wait for another
silence timeout.

## Mistakes

- The retry delay was reset whenever another agent's writer was live. A planned swap whose postmaster could not
  start then retried without a pause and never reported its error.
- A replica took its limits from the start-up archive only. After `max_connections` went 300, 400, 50 within
  two seconds, it started with 300, met the record for 400 and paused forever. It now follows its own
  `pg_control` and keeps the highest values across restarts.

## A full disk

With a full disk an agent kept its primaries, and `PREPARE TRANSACTION` failed with `53100` 35 times in one fault run.
A compute has no durable state, so the machine should give it up.

| Option | Outcome |
| --- | --- |
| A reserve file that the agent deletes | Rejected: whatever filled the disk takes that space too, and writes still fail until the agent notices |
| Hold the failed statement until the handover | Rejected: it keeps its locks, and a definite failure becomes an unknown outcome |
| Check the disk every 250 ms, hand over after two failures, and end the affected sessions with `57P01` | Chosen |

The check writes a file as well as reading the free space, which covers a read-only file system and exhausted inodes.
One failed check is ignored, because a query that fills the disk with temporary files frees them at once. The agent
refuses starts before the election, so it never fences a writer that it cannot replace. It also reports the error in its
status, and the controller then moves its replicas as for a node that is down. The first version wrote its probe among
the computes' directories, where a test took it for a starting compute.

etcd exits on a failed write, and nothing in its configuration prevents that. `baton serve etcd` used to replace itself
with etcd; it now stays as the parent and starts etcd again when there is space. It does not restart an etcd that a signal
killed, so a killed node stays down as every other role does.

## A replica whose WAL is gone

A replica got its start-up archive just before a new term's checkpoint let retention delete the WAL behind it, and then
asked for that WAL forever. Page servers now wait before they delete. A replica that returns from a long freeze has the
same problem, so it exits once a majority of keepers reports the WAL as deleted.
