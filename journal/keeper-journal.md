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
| Who syncs | One thread, with `O_DSYNC` writes | The event loop itself would save two wake-ups, but a stalled disk would stall pings and silence timers. io_uring is no faster; see below |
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

## Commit latency

A commit took two disk requests and five wake-ups in the keeper, and write p99 at half the peak was 4 to 20 ms. The figures
below are from 8-core virtual machines: ext4 without a journal, mounted with `discard`, on one serial virtio queue with a
write-back cache and no FUA. Steal was at most 1% unless stated. At 10% it triples every latency, so those runs are left out.

### The roofline

One process, direct writes of 16 kB, 0.5 s per run.

| Method | p50, µs | Requests | Context switches | Runs |
| --- | --- | --- | --- | --- |
| Write without a sync; flush alone | 67; 64 | 1 | 2; 3 | 1 |
| `pwrite` and `fdatasync` | 134 to 147 | 2.04 | 5.1 | 4 |
| `pwrite` with `O_DSYNC` | 138 to 161 | 2.04 | 5.1 | 4 |
| io_uring with `O_DSYNC`, reaped through epoll | 149 to 194 | 2.04 | 6.2 to 6.8 | 4 |
| Linux AIO with `O_DSYNC` | 206 | 2.05 | 6.9 | 1 |
| io_uring, write linked to an fsync | 282 | 2.08 | 9.2 | 1 |
| io_uring, two in flight | 269 | 2.04 | 5.6 | 1 |
| `pwrite` and `fdatasync` into allocated, unwritten extents | 348 | 4.00 | 9.1 | 1 |

- **One request per commit needs FUA.** Without it the kernel sends the write, waits, and sends a flush. `O_DSYNC` uses FUA
  where a disk has it, which could not be measured here.
- **io_uring moves the two disk wake-ups to a kernel worker,** and still wakes the loop: as many as a writer thread that is
  already running. It is also blocked by the default seccomp profile of containers. It was not built into the keeper.
- **Two batches in flight** take turns on a serial disk, so each takes nearly twice as long. That cancels the shorter wait
  for the previous batch, doubles the requests on a disk with an IOPS limit, and weakens the detection of corruption.
- **The 0.04 is the inode.** Without a file system journal, a sync also writes the modification time, once per 4 ms tick:
  16% of the syncs under the parcel workload. Syncing another, clean file avoids it (2.00 requests, no faster in this
  test), but POSIX does not promise that this flushes the journal's data. Rejected.

### What changed

| Change | Evidence |
| --- | --- |
| The writer thread seals and takes the next batch itself | Under load a commit has three wake-ups after the receive instead of four, and a batch cycle two instead of four. With the next row, `keeper_bench` p50 fell from 598–646 to 464–524 µs (three alternating runs) |
| Segments are zero-filled whenever the disk needs under 1/16 of the time for it | They were filled only below 8 MB/s, so a growing journal paid four requests per batch. A segment switch aborts a fill |
| Summaries are built in memory | Every segment that stayed for 16 switches was read back in one 16 MiB request, about 6 ms of the disk's time. Found by reading the code |
| Files are freed in steps of 2 MiB; a busy journal removes one segment per tick and reuses the others | Freeing 16 MiB is one discard of 2.7 to 3.4 ms; 4 MiB take up to 1.1 ms and 1 MiB 0.4 ms |
| The blob service writes 256 kB at a time and reads without readahead | Its requests had 1 MB and 4 MB; a journal write waits about 1 ms per 4 MB |

Together, with every node on one machine and 5,000 parcel writes/s for 20 s, three alternating runs:

| ms | Write p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Before | 1.52, 1.58, 1.57 | 14.3, 14.2, 25.1 | 34, 34, 45 |
| After | 1.40, 1.28, 1.56 | 6.1, 4.7, 5.1 | 12, 10, 13 |

A second machine, with up to 10% steal, went from a p99 of 39 to 47 ms to 8 to 19. The changes were not timed one by one.

### What failed

The parcel workload at 15,000 transactions/s on three machines, one or two runs of each variant on each. Write p50 varied
from 1.7 to 3.7 ms without any change, and no variant left that range in the same direction on all machines.

| Attempt | Write p50, ms | Run queue wait per wake-up of the writer |
| --- | --- | --- |
| Reference | 1.7 to 3.7 | 27 to 37 µs |
| A scheduler slice of 100 µs for the loop and the writer | 1.4 to 6.0 | 18 to 39 µs |
| `SCHED_FIFO` for both | 1.3 to 5.6 | 2 to 5 µs, but each run took up to 20 µs longer |
| Writing on the loop | 1.6 to 4.5 | |

**Wrong guess:** that the keeper's threads wait long for a CPU. All three wake-ups together wait about 0.1 ms.

## Bandwidth

One log with 128 kB appends and a window of 16 MiB, uploaded to a blob service on tmpfs on the same machine. The disk's
own figure, 8 MiB synced overwrites, varied from 1,800 to 4,400 MB/s between consecutive runs.

| Step | MB/s | Why |
| --- | --- | --- |
| Before | 575, 575, and one stall | One batch took the whole window, so receiving and writing alternated |
| Batches of at most 2 MiB, queued on the writer thread | 1,068 to 1,097 | |
| Appends wait for a segment; uploads start at once | No gain | In 4 runs of 8 the old code outran the creation of segments and dropped appends, which stalls a writer until its next heartbeat |
| The batch checksum covers the records' checksums; one reused upload buffer | 890 to 1,083 against 836 to 989, at 2 to 9% steal | The writer thread read each byte between two writes, and page faults were a third of all busy samples |
| Limit of 0.5, 1, 2 and 4 MiB; medians of six runs on three machines | 708, 1,037, 1,160, 1,251 | 4 MiB was kept |

## Disks with an IOPS limit

The limiter of the test machines admits 300 requests per 100 ms and then blocks: back-to-back synced writes took 0.13 ms,
and every 147th took 80 ms. At 1,400 writes/s the stalls were 8 ms, and at 1,000 there were none. Group commit does not
adapt to that, because the disk looks fast until it blocks. `WritePacer` detects the stalls and spaces the batches.

`keeper_bench --rate=3000 --seconds=10` on 3,000 IOPS and 125 MiB/s, twice on each of three new keepers:

| ms | First 10 s: p50 | p99 | Second 10 s: p50 | p99 |
| --- | --- | --- | --- | --- |
| Without pacing | 9.0 to 10.7 | 66 to 67 | 2.0 to 2.6 | 53 |
| With pacing | 1.2 to 1.6 | 39 to 52 | 1.0 to 1.1 | 3.8 to 12.6 |

The first run includes the detection and the journal's growth.

- **A setting for the disk's IOPS** would be simpler, but the budget that other processes leave is unknown, and the default
  would stay bad.
- **The first version reacted to stalls of 4 ms.** A busy shared disk has those too, and pacing would have stayed on and added
  1 ms to every commit. Now only stalls of 15 ms start it.
- **Slowing the zero-fill of segments while pacing** gave a p99 of 5.1 to 9.4 ms, no better. Removed.
- Pacing cannot help when a page server on the same disk exhausts the limit.

## Power loss

Three machines with journaled ext4. One keeper was stopped, so that the other two held every commit, and both lost power
four times under 24 MB/s of WAL and the history checker; once during an object storage outage, with 70 files in the journal.
Each restarted with an intact journal, and the 20,127 recorded commits passed. The test discards unsynced page cache and
metadata but keeps direct writes, so it covers extent conversions and renames, not the disk's cache. The simulation covers
torn batches.

## Background traffic

| Change | Reason | Gain by itself |
| --- | --- | --- |
| WAL uploads are paced at 64 MB/s | A 16 MB burst queues ahead of appends; write p99 across zones was 78 ms with uploads and 35 without (one run) | Not shown. On one machine p99 was 5.1 to 11.2 ms with it and 5.5 to 10.7 without (six runs each) |
| After a failed upload, the next has 64 kB | Every retry sent 16 MB again, from each keeper, for the whole outage | Not timed |
| The blob service keeps its latest 512 MB in the page cache | Reading layers back took 9% of the disk's time at the peak on 32 cores | Not shown. On 8 cores p99 was 5.1 to 11.2 ms with it and 4.4 to 11.0 without, and worse in five pairs of six |
| Reno instead of BBR; uploads of 512 kB | Guess: BBR's pacing, or bursts, set the tail across zones | None at 10,000 transactions/s: write p99 was 6 to 17 ms in every variant (two runs each). Not kept |

With huge pages for large batches, the final bandwidth is 1,220 to 1,830 MB/s; that change was not timed alone. What remains
is on the keeper's thread: it copies each byte from the socket, into the batch and into the cache. Sharing batch buffers with
the cache would save one copy, but lets one log's record pin another's megabytes. Not tried.
