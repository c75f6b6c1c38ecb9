# The targets for a fleet of 10,000 tenants

Unless a row says otherwise, a figure is from one run of a local cluster on 4 cores of a busy machine. Its 10,000 tenants were all suspended, although the targets assume 1,000 active ones.

## The control plane

| Target | Figure | Result, and the remaining limit |
| --- | --- | --- |
| Creation at 0.8 times the rate at 1,000 tenants | 48 a second for the first thousand, 38 for the last; 30 to 50 between. An earlier run had 30 and 32 | Ratios of 0.80 and 1.07, within the noise |
| 500 repairs a second: owners | 720 to 962, in three runs | Met, with [batches in etcd](repair-queue.md#batches-in-etcd) |
| The same: followers | 300 to 352 | **Missed.** With three page servers, 8 moves run at once |
| The same: keepers | 33 to 44 | **Missed.** 8 changes run at once, each with four writes in sequence. In one run the page servers also attached thousands of idle shards meanwhile, for an unknown reason |
| Owners fail over within 5 s | 5,000 owners took 7.1 s after the `failover_timeout` of 3 s | **Missed** beyond about 1,700 owners on the lost node, extrapolated from 860 a second. Each tenant has a record to rewrite |
| A zone lost at 60% load: writes within 10 s, p99 normal within 30 s | Not measured | It needs CPUs for 1,000 computes. Starts are ordered and page servers serve them first, but they have no CPU priority; that was not tried. An [earlier run](fleet.md) with 900 computes had outages of at most 4.8 s |
| 1,000 resumes at once: no swap, p99 within 2 times | Not measured | The same limit. Only the start permits put swaps before resumes |
| Idle CPU time within 2 times that at 1,000 tenants | In ms a second, at 1,000 and 10,000: controller 12.7 and 25.0, page server 4.3 and 7.3, agent 8.3 and 10.0, keeper 7.7 and 8.0, proxy 5.3 and 5.7, etcd 43 and 43 | Met, by the controller only just: it still lists all tenants twice a second and plans all every 30 s |
| Idle catalog traffic within 2 times | Not measured | By the code, an idle node reads one key a second and one every 3 s, at any size |
| Incremental copies and backup of the catalog | Each node used about 10% of a core during repairs | **Not built.** Nodes rewrite their whole copy, and the backup reads the whole catalog |
| The planner on 300 simulated machines | 30,009 moves in 8.0 s of CPU time | Shown |

## Outages of storage at 40 MB/s

The target is 30 minutes with a keeper's rebuild, write p99 within 1.5 times its normal value, and a backlog that drains at 3 times the write rate. **It was not measured:** the WAL alone is 72 GB
on each keeper. Two runs of `storage.endurance` at 17 MB/s, without a rebuild, reached their disk limit of 5 GB within a minute, before the backlog could drain.

| Outage | These runs | Earlier runs of 30 minutes, on the previous page store |
| --- | --- | --- |
| A page server | Write p99 of 26 to 52 ms, without a baseline | At 41 MB/s, p99 rose from 5.7 ms to between 8 and 18 ms, which **misses** the target |
| Object storage | Commits continued. Six swaps took 0.2 to 0.8 s, except one of 5.7 s, which was not analyzed | At 8 MB/s, the backlog drained at 73 MB/s, which is 1.8 times the target's write rate |

## Other requirements

| Requirement | State |
| --- | --- |
| The 30-minute check passes | See [its runs](promise-check.md). It has not been repeated on separate machines |
| Nothing in a start grows with the history | **Missed** for [rewrite mappings](bugs/rewrite-mappings-delay-recovery.md), which are limited to 32 MiB. Storing them as pages would lift that, and was not tried |
| Memory budgets inside a control group | Built, but never run under a real limit |
| Thread counts follow the CPU affinity | Only the gateway's backend pool reads the affinity |
| Outages are recorded at the proxies | Not examined |
