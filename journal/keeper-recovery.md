# When a restarted keeper is eligible for a quorum

`keeper-exclusions.md` has replaced the timeout that this entry chose.

## Problem

A keeper that returns with an empty or older disk must not form a quorum with a lagging one. Yet a cluster that lost
power, and one keeper for good, must restart unattended. Three keepers cannot tell these cases apart by themselves.

## Options

| Option | Result |
| --- | --- |
| Trust any disk that replays | Loses commits after a restore |
| Always recover from both peers | Safe against every rollback, but refuses writes after a power loss with one keeper gone. Was the setting `strict_recovery` up to commit `8f25d47` |
| Markers in a witness and at the peers, and a 2 s timeout | Chosen. Its first form missed more than we thought; see `keeper-disk-faults.md` |

The writer could also report the position that it saw acknowledged, which would narrow that window while it is alive.
That is not built.

## What went wrong

- **Healthy disks were declared stale.** A restart writes to the disk, which would make a rolled-back one look current
  to the next restart. The first design therefore kept the marker found at start-up until the witness had been asked.
  With etcd down, the second restart compared that old marker with the ones it had meanwhile given to its peers, and
  concluded that it was rolled back. Two such keepers refuse writes forever. The random fault test found it at seed 5.
  The journal now keeps the last marker of every recent incarnation, and each log records the incarnation that last
  recovered it, so that old evidence cannot revoke a recovery.
- **An empty disk repeated its lost incarnation.** With a counter alone it chose 1 again, and the peers could not tell
  the two apart, so a forgotten vote still counted. An incarnation is now the greater of the previous one plus 1 and
  the time in milliseconds, followed by 20 random bits; peers and the witness correct a value that is too low. The
  simulated hosts have no wall clock, to keep that correction tested.

## A keeper that is far behind

If it lags 72 GB during an upload outage and a second keeper dies, copying in order stops commits for minutes.
Bounding the lag instead would let the slowest keeper throttle every commit. The keeper therefore skips to the commit
position and fills the gap afterwards. Gaps need no record of their own: they are the holes in the index, so the same
code repairs WAL that fails its checksum.

A corrupt journal was at first set aside as a whole, because the keeper seemed stale either way. `keeper-disk-faults.md` says why that was wrong.

## Uploads by a keeper that is still copying

`test_far_behind_keeper_rejoins_the_quorum_during_an_object_storage_outage` failed once in a full test run. After the
outage, the keeper that had skipped WAL ranked first and uploaded each piece as it copied it, at `catch_up_rate`. That
counted as progress, so the peer with all the WAL never took over. Twelve concurrent runs failed 6 times. An upload that
ends at a gap now waits longer than any peer's takeover delay, and none of twelve failed.

## A rebuild under load

`performance-0.1.0.md` has the runs. The target, a write p99 within 1.2 times, is missed while a backlog is copied.

- **One fetch of 256 kB in flight cannot outrun the writer** once a fetch and its sync take 7 ms, which a loaded network
  exceeds. Found by calculation. A fetch now has twice the size of what the peer commits meanwhile. On one machine a keeper
  copies about 150 MB/s, and across the tunnel 60 to 75 MB/s.
- **The writer sent its whole window of 16 MiB** when a keeper reached its retained WAL, encrypting it ahead of the next
  commit. Committed WAL now has a window of 1 MiB. Neither change was timed alone.
- **The benchmark deleted the wiped journal** on the disk of the other keepers, and the discards raised p99 to 34 to 194 ms
  while the keeper was down. It now renames the directory.
- **15,000 writes/s were out of reach:** a compute machine of 8 cores with the tunnel saturates at 8,500.

Not tried: copying from the peer that does not share the compute's machine, and lowering the rate when the donor's
acknowledgements slow down.
