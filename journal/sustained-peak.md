# Ten minutes at the peak

**Problem.** On one machine of 32 cores, the peak of 75,000 transactions/s had a write p99 of 0.7 to 3.5 s in every minute after the
first, and saturation afterwards was 88,600/s. The targets are a saturation of 1.5 times the peak at the end, and no minute's
write p99 above twice the median minute's. Earlier runs also had a stall of 650 ms in their last minute.

## Result

Commit `24e1a60`, 128 clients, `retention=1min` and `pageserver.cache_size=4GB` so that the data fits the disk. The three runs alternated
with the peer and 0.1.0, which ran for only 20 s because they already had a backlog. Every run was correct, and Baton's had under 0.1 cores of steal.

| Run | Transactions/s | Write p50; p99, ms | Write p99 in each minute, ms | Worst minute / median | Saturation afterwards, 512 clients |
| --- | --- | --- | --- | --- | --- |
| 1 | 75,012 | 1.74; 366 | 9.4, 7.5, 547, 143, 257, 235, 361, 58, 416, 350 | 2.2 | 125,299 |
| 2 | 75,001 | 1.58; 185 | 5.1, 6.9, 246, 397, 11, 109, 81, 166, 109, 57 | 4.2 | 138,297 |
| 3 | 75,008 | 1.65; 171 | 5.8, 75, 249, 206, 151, 71, 238, 148, 19, 180 | 1.7 | 127,377 |

| For 20 s | Transactions/s | Write p99, ms |
| --- | --- | --- |
| The peer, with 2 GB of preallocated WAL | 70,095; 67,993; 70,108 | 1,457; 1,988; 1,568 |
| 0.1.0 | 71,516; 75,204; 70,906 | 1,524; 945; 1,247 |

The rate is held, and saturation is 1.7 to 1.8 times the peak. **A flat p99 is missed.** These runs also had polling backends and fewer
relay threads, which probably account for most of the gain: before them, 128 clients saturated at 74,000/s even on new data. The changes
below were not measured separately at full size.

## What was found

The smaller runs had 8 cores, 12,000 to 18,750 transactions/s and 0.4 to 1 GB of buffers. Wait events were sampled about 12 times a second.

| Suspect | Evidence | Change and its own effect |
| --- | --- | --- |
| Kernel writeback of the file cache | A vacuum changes every cached page of the append-only table, and only new slots were written back. These machines have `vm.dirty_expire_centisecs=60000`, which is the 10 minutes of the stall. With 130 s instead, 1.1 GB accumulated and was written at once, and p99 rose from about 20 to 92 ms at about that time; one run | `6418904` writes every changed stripe back after 5 s. Dirty data stayed below 0.5 GB on 8 cores, but see below |
| `ANALYZE` | It read 1,500 pages a second and prefetched 25,900. Once four sampled pages were close together, each later one fell into the readahead window | `4e52c3f`: 3,700 read and 4,100 prefetched |
| The extension lock | The most frequent wait of active backends | Extending by eight pages (`e3ccc56`) removed a third of those waits. Medians of three alternating runs were 31,200 against 35,700/s on one machine and 36,700 against 37,000 on another. **Removed** |
| Vacuum's work, or its WAL being paced while it holds locks | **A wrong guess** at that size: it took 4 to 8% of a core, and p99 did not follow it | |
| Throttling of small writers; reads that wait for a flush or for ingestion | Not among the frequent waits | |
| Merges and deletions of layers | Windows with a p99 of 119 and 159 ms came at the first merge of the second tier, which rewrites 370 MB, and one of 142 ms at 225 MB of discards | None |

The collapse into huge pages was not tested. It happens in the first two minutes, which have the lowest p99.

## What remains

- **The disk is the probable limit of p99.** Three keepers, two page servers, object storage and the file cache write 300 to 400 MB/s to
  one device, which is 85 to 90% busy. P99 rises in the third minute. From then on the device also discards 100 to 150 MB/s and reads 20 to
  50 MB/s. That is a coincidence of averages per minute; no trace was taken at full size. Only 21 to 24 of the cores are busy.
- **At full size the file cache's worker does not keep up.** The machine's dirty data grew to between 5.6 and 5.9 GB. The worker waits for each request
  and then for 1 ms, and a vacuum's rewrites are scattered, so its requests are small. The kernel's expiry counts from the first cached page and so fell after these
  runs. Their last minute is no worse than the others, but that does not show that the stall is gone. With the usual expiry of 30 s, less accumulates.
- Not tried: writing changed pages to new, consecutive slots, and keeping a cached page whose only change is the all-visible flag.
