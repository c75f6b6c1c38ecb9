# The file cache

**Problem.** With data four times `shared_buffers`, Baton reached 0.55 of the ceiling on 32 cores, and 0.25 on a machine of
8. The ceiling pays one `pread` per miss and one `pwrite` per dirty eviction, about 5% of its CPU time. That is the roofline
for a cache in files. The figures below are from `bench/storage/small_memory.py` on 8-core virtual machines, whose runs
differ by up to 25%; `performance-0.1.0.md` has the alternating runs.

## What the first design lost

| Cause | Evidence |
| --- | --- |
| ext4 takes the inode lock for every buffered write, and there was one file | A quarter of the backends' samples spun on that lock (`osq_lock`) |
| Pages entered when they were read or written. A checkpoint invalidated each dirty page and left it clean, so its eviction stored nothing | By reasoning; page servers stayed busy long after the cache should have been full |
| It started after 256 MB of random reads, again in each term | The history checker: a tenant with 4 MB of buffers slowed tenfold for minutes |
| A page's offset was its hash, in a sparse file | One extent and one random disk request per page |
| 256 locks were held during the file I/O | A preempted holder stops others; not measured alone |

## Changes

| Step | Transactions/s | |
| --- | --- | --- |
| Before | 9,100 | The ceiling: 37,000 |
| Entry at eviction, a lock-free index, slots in ascending order, admission per random read | 11,100 | Still one file; the lock kept its share |
| 16 files, and no rewrite for hints | 24,200 to 24,600 | The ceiling: 40,800. Baton with all data in memory: 24,200 to 33,300 |

The last row also had 5 s more warm-up and a machine whose memory had been touched once. The first touch of a page costs 14 µs
there, which the first design paid while it held the inode lock.

Three alternating pairs on a slower machine, with all changes of that day, gave 5,500 to 6,400 before and 16,900 to 19,400 after.

- **Entry at eviction** needs a hook (patch 18). A page that never leaves shared buffers is then never written, and only
  one process can store a given page, which is what lets the index do without locks.
- **Admission.** Each random read lets two new pages in. An append-only tenant or a bulk load therefore writes almost nothing,
  and no threshold delays a tenant that needs the cache. Ghost entries would also exclude uniform reads of data far larger
  than the cache, but cost one more remote read per page.
- **A trap.** Lookups return at once while the table has no used slot, so that an unused cache touches no memory. Shrinking
  to zero skips a slot that is being written, and that shortcut then skipped its invalidation. A review found it.
- **Hints.** The first read of a new row sets a hint bit and dirties its page. Rewriting the slot for that would turn an
  append-only table into random writes, so a copy with the same page LSN stays valid.

## The disk

New slots are sequential, so a worker writes them back in 128 kB requests, one at a time, before the kernel would. Pages that
change again are left to the kernel, which writes them every 30 s in one burst.

| Option for those | Verdict |
| --- | --- |
| Write them back continuously | Hot pages are dirty again within seconds, so the kernel's burst stays as large |
| Append every version, and drop old segments | Writes every eviction instead of each page once per 30 s |
| Keep the cache in shared memory | That is a larger `shared_buffers` under another name: the kernel could not reclaim it |

The bursts proved tolerable. At 14,000 transactions/s for 100 s on four times `shared_buffers`, the worst half-second write p99
of each 10 s was 13 to 37 ms after the warm-up, at a median of 7 to 13 ms. With a quarter of the peak, of the parcels and of the
buffers (19,000/s, 1 GB) the data outgrew the buffers after 80 of 180 s; the worst windows were 14 to 64 ms before and 9 to
120 ms after, with the same median. Each is one run, and both include page server compactions. Those runs ended before the kernel's
expiry, which is 10 minutes on these machines; [sustained-peak.md](sustained-peak.md) revises this decision.

## What remains

The cache's reads, writes and index take about 5% of the machine. The rest of the gap to the ceiling is the gap with all data
in memory, plus a third more context switches: under saturation, the holders of buffer mapping and extension locks are preempted,
and a tenth of the backends wait for the extension lock instead of 1%.
