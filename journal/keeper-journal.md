# The keeper's journal

## Problem

A commit is one append, one sync and one acknowledgement, 15,000 times a second for the busiest tenant, on a disk that
3,000 tenants share. The same disk must absorb 72 GB during an upload outage, shrink again afterwards, and restart
within 3 s.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Files | One journal with group commit | A file per tenant needs a sync per tenant |
| Batches in flight | One | With several, a valid later batch no longer proves that an earlier one was synced, which is what separates corruption from a torn write |
| Who syncs | One thread, with `pwrite` and `fdatasync` | The event loop itself would save two wake-ups, but a stalled disk would stall pings and silence timers. io_uring was not measured |
| Alignment | 4 KiB | 512 bytes wastes less, but rewrites a physical sector that holds acknowledged data |
| Index | Runs of up to 256 KiB, parsed when read | An entry per append is 27 million entries after 30 minutes at the peak |
| Releasing | Oldest first, moving what is left to the end of the journal | Any order could drop a truncation record and revive its bytes. Per-tenant files for the survivors are a second format and a sync per tenant |
| Disk share | Four times the available space | An equal share per tenant would give the busiest tenant 1/3,000 of the disk |

Durable state is changed only by applying a synced record, with the code that replays the journal. A restart therefore
cannot see anything that the running keeper did not.

## What went wrong

- **Restart time grew with the backlog.** Replay verified every byte: 1.8 s for about 600 MB on a loaded machine,
  which extrapolates to minutes for 72 GB, with the keeper out of every quorum. Old segments now get a summary.
  A keeper with 1.6 GB restarts in 1.0 s. A footer inside the segment was rejected: a segment full of checkpoints
  has no room for one.
- **A few kilobytes pinned gigabytes.** WAL was moved only out of segments older than 10 s, to avoid moving what is
  about to be uploaded. An idle tenant's retained WAL then kept 1.6 GB for 10 s after its upload, and under load
  would make the journal grow into new, unwritten files in every cycle. Less than an eighth of a segment is now moved
  at once.

## Measurements

`bench/keeper`, one keeper, on a 32-core virtual machine with a load average of 40 to 70 from other work. A 4 KiB direct
synced write with `dd` took 1.3 ms at the time, against about 0.14 ms when idle, so the latencies show only that the
keeper adds little to the sync. They are single runs unless a range is given.

| Case | Result |
| --- | --- |
| 15,000 appends/s of 2,800 bytes, one log | Held; p50 1.0 to 3.5 ms, p99 10 to 25 ms (4 runs); 14% of a core on the event loop and 17% on the writer |
| The same over 1,000 logs | Held; p50 1.1 to 1.5 ms, p99 15 to 34 ms (2 runs) |
| 512 KiB appends, unthrottled | 504 MB/s; `dd` with 8 MiB synced writes reached 1,300 MB/s just before |
| Uploading a 1.5 GB backlog to the local blob service | 2.1 s, 18 times the peak write rate |

Not tried yet: letting the writer thread take the next batch without the event loop, and a limit on one tenant's bytes
per batch. Without the latter, a bulk load can put its 16 MiB window in front of a small tenant's commit.
