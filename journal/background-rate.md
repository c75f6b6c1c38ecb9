# Background work that yields to commits

## Problem

On commit `8f25d47`, write p99 was 3.6 times its usual value while a keeper with a backlog was rebuilt on separate machines. The
target is 1.2 times. The keeper copied in order, so it had to outrun the writer, and until it had, every commit needed both other
keepers. Catch-up ran at up to 160 MB/s and uploads at 64 MB/s, whatever the commits were doing.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Signal | The keeper's sync time; the time until it learns of a commit; the writer's commit latency | The writer's. The first misses queues in the network, and the second measures the heartbeat of a slow writer |
| Baseline | A fixed target; the minimum; a moving average of each window's 90th percentile | The average, per writer, because tenants in different zones differ. A window 20% above it was congested, until the mean [replaced the percentile](noisy-neighbors.md#the-detector) |
| Order of a rebuild | In order; rejoin at the commit position and copy the gap afterwards | Rejoin first. In order, no controller can lower the rate below the writer's |

A keeper that joins a configuration still copies in order, so that a membership change drops no copy. What the writer adds
meanwhile is exempt from the limit. Such a keeper gets no appends, so the donor reports its own rate in each reply.

## Measurements

The first attempt to measure the effect on p99 was invalid. To imitate a shared link on one machine of 32 cores, it limited
the loopback device to 2.4 Gbit/s and ran `bench/storage/rebuild.py` with 3,000 writes/s, 32 MB/s of extra WAL and a backlog of 20 s.
The guess that this load needs about 240 MB/s was wrong: both versions were overloaded before the rebuild, with a p99 of 4.1 to 5.0 s,
and five of six runs ended with unacknowledged writes. On that saturated link, three alternating runs gave:

| Commit | Rebuild, s |
| --- | --- |
| `c10c21b`, fixed rates | 100.5, 72.3, 72.3 |
| `4313b0e`, this design | 31.5, 28.9, 33.0 |

Rejoining first and the feedback were not timed separately. Unit tests show that the loop converges and that catch-up falls to its
minimum while commits are slow. [noisy-neighbors.md](noisy-neighbors.md) has later measurements on separate machines.

## Small uploads

A tenant that wrote one row a second made a PUT every 5 s. A longer fixed age would also delay a single write, so the age instead doubles
with each consecutive upload below 1 MB, up to 80 s. In the simulator such a tenant makes at most 15 PUTs in 15 minutes. Its newest WAL
then stays only on the keepers and page servers for longer, which matters only if all of them are lost.
