# Data beyond the compute's memory

**Problem.** The targets are 1.5 times the peer on data four times `shared_buffers` with the same memory limit, and a cold scan within 1.2 times
the peer's time. Earlier runs limited nobody's page cache. `comparison.compare --memory-mb` now puts each primary in a control group, and subtracts
the peer's reserved huge pages from its limit.

## Result

Commit `24e1a60`, 8 million parcels (1.5 GB) and 352 MB of buffers. Each cell has the median and range of three alternating runs. Three zones had
256 clients and a limit of 1,280 MB. The single machines had **8 cores instead of 32**, 128 clients and 1,024 MB.

| Measure | System | Three zones | One machine | Another machine |
| --- | --- | --- | --- | --- |
| Parcel workload, transactions/s | Baton | 22,149 (18,389–22,732) | 20,635 (20,364–20,707) | 29,914 (24,785–42,319) |
| | Peer | 13,726 (13,552–13,972) | 12,962 (12,743–13,071) | 15,674 (14,177–20,512) |
| Uniform reads/s for 3 s, from a nearly empty file cache | Baton | 11,355 (9,575–11,531) | 23,285 (20,441–24,030) | 36,701 (26,798–42,567) |
| | Peer | 16,740 (16,155–21,952) | 18,683 (18,553–21,476) | 48,908 (29,918–55,154) |
| Uniform reads/s from a full file cache | Baton | | 46,842 (45,668–49,989) | 71,806 (56,395–87,352) |
| | Peer | | 27,945 (27,879–30,048) | 45,695 (44,548–51,216) |
| Cold scan from page servers' disks, s | Baton | 4.74 (3.93–8.23) | 1.68 (1.50–1.83) | 1.33 (1.29–1.69) |
| | Peer | 1.08 (0.90–1.17) | 0.70 (0.61–0.78) | 0.54 (0.52–0.72) |
| Cold scan after the workload, from the file cache's disk, s | Baton | 1.87 (1.81–1.97) | 1.80 (1.68–1.90) | 1.44 (1.14–1.46) |
| | Peer | 1.94 (1.77–2.06) | 1.18 (0.97–1.22) | 0.57 (0.45–0.77) |

The workload's medians are 1.6, 1.6 and 1.9 times the peer's; the worst round in three zones had 1.3. **The cold scan is missed**, at 4.4 and 2.4 times.

- The file cache fills during the first uniform reads, so that row overstates a tenant whose data is far larger than the cache.
- The history checker ran beside each of Baton's nine runs. Its only complaint was that the run listed no fault, which `25c406c` corrects.
- Only one client count was measured. A first series had 23 million parcels, a limit of 2 GB and 384 clients. Baton reached 20,655/s there, and the series
  ended when the peer lost a process in its first round, presumably to the memory limit.

## Changes

All figures are from three zones.

| Change | Own gain | Cost |
| --- | --- | --- |
| The default `max_connections` is one per 16 MB of the memory limit (`309f67b`) | Page waits grew the pool to 300 backends, and the agent's memory check then ended the term every 9 s: 5,100/s with errors. With 128 backends, 19,600/s. Single runs, of which the second had a longer warm-up | Fewer concurrent transactions and page reads. With 80 backends, uniform reads reached 11,400/s; with 128, 20,200 in one run |
| A read of the file cache reports a wait (`2769440`), so that the pool runs other backends meanwhile | 16,700 and 15,400/s became 21,200 and 24,800, alternating on one cluster. Idle cores fell from 3.3 to 1 | Write p99 at saturation rose from 42–51 to 48–58 ms |
| Readahead includes the file cache (`4e52c3f`) | A scan read 8,500 pages a second from a partly filled cache before, and 53,000 to 98,000 from a full one after; single runs | One system call per page |
| Prefetched pages are compressed while the network is busy (`1b25213`) | A scan of 1.9 GB took 7.4, 7.5 and 8.4 s without, and 5.6, 5.7 and 5.4 s with it | About one more core on the page server |
| That compression runs in a thread pool (`cc9ed53`) | 3.6 s per GB before and 3.2 after, in single runs, which is within the noise. Kept because it frees the event loops | |
| It needs a round trip of 1 ms (`d3e30ba`, after the runs above) | Not shown: on a saturated machine, round trips on loopback exceed that too | |

| Rejected, as switches in `7e7ce36` | Result |
| --- | --- |
| `O_DIRECT` for slots that the kernel has not cached | 22,300 and 22,200/s against 21,200 and 24,800 |
| `RWF_DONTCACHE` | 23,700 and 19,000/s |
| Always compressing scans | 6.8, 7.2 and 7.6 s |
| That, and alternating between the owner and the follower | 5.9, 6.9 and 5.6 s |

A profile shows that the scans of these two tables, except the thread pool's row, still compressed on the event loops.

## Rooflines

**The workload** has 0.9 to 1.8 buffer misses per transaction, and about 95% of them reach the disk: the backends leave little of the limit to the
page cache, which mostly holds pages that are also in shared buffers. Reading the file cache took 13% of the machine's samples and writing it 4%, with 28% idle
before the wait was reported. The peer pays about the same per miss, which is why the ratio is below that of data in memory.

**The scan.** The peer's disk delivers 1.2 GB/s or more. The tunnel between the machines carries 200 to 250 MB/s, and these pages compress about 2.8 times, so
the bound is about twice the peer's time. Baton reaches half of that bound. Round trips grow to 30 ms during a scan, and requests that wait for 100 ms
are repeated on the other page server about once a second. On one machine, a page costs about 45 µs in the page server, and all processes together use nine or more times
the peer's CPU time. Matching the peer would need a faster network and stored pages that can be sent without decoding.
