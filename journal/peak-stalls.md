# The stalls at the peak

**Problem.** At 75,000 transactions/s on 32 cores, write p99 was 10 ms in a run of 75 s, and 350 to 1,500 ms in runs of 330 s.

**Method.** One run with all files on the disk and one on tmpfs, before page stamps and polling:

```sh
./baton bench comparison.compare baton,retention=1min,pageserver.cache_size=4GB --rounds 1 \
  --timeline --interval 10 --cases peak,client_count=512,seconds=180,warmup=10
```

| Files | Stolen cores | Write p99 in each 10 s, ms; * marks the end of an automatic `ANALYZE` |
| --- | --- | --- |
| Disk | 2.5 | 13, 19, 889, 1,507, 1,052, 251, 15, 385*, 542, 13, 1,646, 2,737, 3,965, 5,060*, 6,849, 12,486, 17,558, 22,477 |
| tmpfs | 1.2 | 1,468, 778, 759, 9, 12, 41, 352*, 894, 46, 11, 26, 10, 12, 589*, 841, 364, 192, 12 |

| Suspect | Evidence | Verdict |
| --- | --- | --- |
| A join plan that reads many rows | 0.7 to 1.0 rows per index lookup throughout | Wrong guess |
| Backpressure and the ingest window | `WalWrite` was never among the three most frequent waits | Wrong guess, so the window stays in bytes |
| The shared disk | Stalls occur on tmpfs too. After 150 s on the disk, a probe's sync p90 rose from 3 to between 6 and 13 ms, and only 14 cores stayed busy | A second cause. Every read then waited for a sync, and 512 clients at 12 ms allow 43,000/s. Why the disk slowed is unknown |
| Too little headroom | The same machine saturated at 84,700/s with 2.1 stolen cores, using 20 of 32 | **The main cause.** Latency counts from the scheduled start, so a capacity 10% below the rate adds 1 s in 10 s |
| `ANALYZE` | A stall began or continued at each one. Backends on a CPU rose from 1 to as many as 3, and waiters for the extension lock likewise | A trigger, by an unknown path. Planning is not it: on 4 cores the planner had 0.2% of the server's samples before and after an `ANALYZE` |

**Remedy.** More headroom: reads no longer wait for unrelated commits, and [polling](request-latency.md) uses the idle cores.

**The first seconds.** Each new backend published its statistics after each of its first 20,000 transactions. It now defers that while 8 sessions are queued.
In the first 51,200 transactions on 4 cores of a busy machine, `pgstat` functions fell from 3.4 to 1.3% of the server's samples; one run each.
