# Performance of version 0.1.0

This was the performance page of version 0.1.0. Its commands and settings are those of commit `8f25d47`.
[The current page](../docs/performance.md) has the present figures.

## The main job

The parcel workload (`bench/workload`) with 128 clients, without TLS, on one 32-core AMD EPYC virtual machine with one
disk, clients included. The **peer** is stock PostgreSQL 17 with two standbys behind HAProxy; the **ceiling** is the same
without durability or replication. Baton has its defaults. Its PostgreSQL is built with profile-guided optimization, and the
stock one is not. **Steal** is the share of CPU time that the hypervisor withheld.

```sh
# Needs HAProxy and over 45 GB of disk; plots build/comparison/latency.svg. DIRECTORY is a checkout of the tag baseline.
PEER_WAL_MB=5000 bench/compare baton peer ceiling baseline,checkout=DIRECTORY --seconds 5 --warmup 3
PEER_WAL_MB=1500 bench/compare baton peer baseline,checkout=DIRECTORY --parcels 500000 --seconds 2 --warmup 1 \
  --cases one-connection connect transfer hot-row job-queue wide-json maintenance
bench/sustained-peak baton,retention=1min,pageserver.cache_size=4GB    # 65 GB of disk
```

| Target | Result |
| --- | --- |
| The peak held for 10 minutes, with bounded lag | Met, with the retention and cache size above |
| Write p99 at the peak within 1.5 times the ceiling's | **Not shown.** The medians are equal, but the best runs differ by 3.1 times (9.7 against 3.1 ms) |
| Write p99 at half the peak at most half the peer's; read p99 no worse | Met: the worst run has 3.7 and 1.5 ms, the peer's best 11.1 and 5.9. An earlier comparison saw the peer at 5.4 and 2.8 |
| Saturated throughput twice the peer's | **Missed:** 1.42, 1.77 and 1.70 times by round; 1.8 times `baseline` |
| Single-connection commits and connection set-up no slower than the peer | Met: 1.16 and 1.0 times its rate |

### In alternation

Median and range of three rounds, each run measuring 5 s after 3 s of warm-up. Every result was correct. **Steal disturbed
at least one run in most rows.** Latencies are in ms; at a fixed rate they count from the scheduled start, so those near 1,000
measure a backlog.

| Load | System | Transactions/s | Write p50 | Write p99 | Read p50 | Read p99 | Highest steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Half the peak (37,500/s) | Baton | 37,700 (37,500–37,800) | 1.34 (1.33–1.39) | 2.62 (2.59–3.74) | 0.38 (0.36–0.38) | 1.31 (0.91–1.48) | 0% |
| | `baseline` | 37,500 (37,500–39,300) | 1.98 (1.98–98.0) | 5.57 (5.50–257) | 0.76 (0.75–93.8) | 3.56 (2.92–253) | 18% |
| | Peer | 37,600 (20,300–37,700) | 2.49 (2.49–12.3) | 43.6 (11.1–2,303) | 0.65 (0.63–6.81) | 29.9 (5.85–2,286) | 27% |
| | Ceiling | 37,600 (37,600–37,700) | 0.68 (0.59–2.16) | 1.67 (1.51–24.9) | 0.55 (0.50–1.87) | 1.65 (1.30–23.6) | 20% |
| The peak (75,000/s) | Baton | 74,500 (61,900–75,200) | 1.87 (1.74–1,013) | 27.1 (9.74–1,478) | 0.52 (0.44–1,009) | 14.9 (6.42–1,470) | 20% |
| | `baseline` | 59,400 (32,400–64,100) | 1,439 (1,135–2,488) | 1,974 (1,511–4,048) | 1,434 (1,131–2,465) | 1,971 (1,508–4,037) | 18% |
| | Peer | 59,300 (42,200–65,300) | 1,238 (932–1,977) | 1,874 (1,429–3,190) | 1,235 (925–1,980) | 1,873 (1,433–3,180) | 15% |
| | Ceiling | 75,500 (75,100–79,200) | 1.81 (0.91–84.1) | 27.9 (3.14–393) | 1.52 (0.70–84.1) | 27.0 (2.68–392) | 12% |
| Saturated | Baton | 112,700 (76,700–128,300) | 2.28 (2.27–4.36) | 11.1 (10.7–13.5) | 0.44 (0.36–0.54) | 4.07 (2.32–4.11) | 10% |
| | `baseline` | 62,300 (58,900–75,700) | 3.56 (3.06–3.94) | 10.4 (9.33–11.1) | 1.33 (1.13–1.38) | 4.71 (3.23–4.98) | 2% |
| | Peer | 63,800 (53,900–75,400) | 4.01 (3.94–4.96) | 11.4 (10.9–13.1) | 0.89 (0.69–1.06) | 6.15 (4.25–7.19) | 4% |
| | Ceiling | 97,100 (94,700–117,700) | 1.21 (1.17–1.31) | 8.11 (7.13–8.36) | 0.84 (0.73–0.87) | 3.96 (3.02–4.52) | 2% |

### Ten minutes at the peak

The data outgrows `shared_buffers` after 80 s. These runs had at most 2% of steal and **did not alternate with another system.**
The ceiling's one run, of 2 minutes, had 19% and did not hold the rate; nor did a run of Baton with 9 to 22%.

| Commit | Transactions/s | Write p50, p99 | Write p99 by minute | Read p50, p99 | Largest upload lag: WAL, pages |
| --- | --- | --- | --- | --- | --- |
| 1ce31eb | 74,978 | 1.9, 13.1 ms | 6.1 to 22; the last 615 | 0.6, 8.3 ms | 20, 103 MB |
| 9b3c90d | 74,977 | 2.0, 17.1 ms | 5.1 to 26; the last 669 | 0.6, 12.0 ms | 28, 75 MB |
| 38472a6, `controller.etcd_compaction_interval=1h` | 74,986 | 1.8, 7.8 ms | 4.7 to 7.2; the last 660 | 0.5, 3.9 ms | 28, 72 MB |

Ingest lag stayed below 1 MB in samples a second apart. **The stall in the last minute of every run is unexplained.**

### Other workloads

Median and range of three alternating rounds of 2 s, with up to 11% of steal.

| Transactions/s | Baton | Peer | `baseline` |
| --- | --- | --- | --- |
| One connection, commits | 1,080 (940–1,170) | 930 (700–980) | 960 (910–1,100) |
| Connections with SCRAM, one client | 82 (77–100) | 81 (81–101) | 82 (72–89) |
| Transfers of six statements, 128 clients | 24,100 (23,600–31,700) | 12,900 (12,800–15,700) | 11,500 (11,100–12,900) |
| One hot row, 32 clients | 1,190 (1,060–1,200) | 920 (890–960) | 1,090 (1,000–1,200) |
| Job queue, 32 clients | 12,000 (9,300–12,600) | 8,000 (7,600–8,400) | 9,800 (9,100–10,300) |
| Updates of 10 kB JSON rows, 32 clients | 10,600 (8,800–11,500) | 9,200 (8,600–9,700) | 8,300 (7,900–8,800) |
| Write p99 in ms at half the peak, beside `REINDEX` and `VACUUM` | 10.9 (9.6–12.8) | 10.6 (9.6–19.1) | 27.1 (10.1–50.5) |

### What remains

With 128 clients, throughput is 128 divided by the mean latency, and most clients are waiting for a commit. At saturation a
commit waits 0.2 to 0.4 ms for the proposer, 2.2 ms for the keepers and 0.4 ms for a CPU afterwards. The three keepers share one
disk queue with the page servers and the blob service, and it is 75% busy at the peak; a synced write on the idle disk takes
0.1 ms. The next limit is CPU time: at about 200 µs per transaction, of which the backend takes 90 and the proxy 60, 32 cores
could serve 160,000 per second.

Unix sockets, elided pings and the backends' CPU affinity apply only to a proxy on the compute's machine. Across machines every
read waits for a keeper in another zone, [unless `read_lease` is on](#one-tenant-across-three-zones). `journal/main-job-speed.md`
and `journal/term-check-cost.md` have the profile and each change's gain.

## Fleet

The commands are in [bench/fleet](../bench/fleet/README.md). The machines are AMD EPYC virtual machines with 8 cores and
32 GB unless stated. Their network is a tunnel that uses the machines' own cores: **a round trip takes 2.8 ms between any
two, and about 11 ms under load.** Speeds vary by up to a factor of two between machines. Baton encrypts its traffic
between machines and the peer does not; clients use no TLS. "Capped" disks have 3,000 IOPS and 125 MiB/s. The blob service
has a machine of its own. Every run reads its acknowledged writes back.

| Target | Result |
| --- | --- |
| 3,000 tenants, 300 active; `status` and restarts within 3 s | Met on three servers: at most 2.3 s. **Missed** with everything on one saturated machine of 8 cores: up to 4.1 s |
| Creation within 200 ms | Met at the median: 81 to 108 ms, and 138 ms with 99 machines. **Missed** by the slowest 1 to 5%, and with 4 to 12 at once: 200 to 270 ms |
| 300 lost computes write within 10 s, and aim for 5 s | Both met in all three runs: at most 4.8 s |
| 0.8 times linear from 3 to 100 machines | Met with clients beside their primaries: 0.88. **Missed** with clients anywhere: 0.77 or 0.68 |
| A small tenant's p99 within 2 times, beside a bulk load | **Missed:** 2.0 to 6.7 |
| 200 tenants at 2 times 200 replicated clusters | 8.6 times with capped disks; **missed** without the cap: 1.3 to 1.4. 60 tenants on one machine: 2.0 |
| One tenant across zones: write p99 at most half the peer's | **Missed:** 0.6, 1.0 and a backlog; with `read_lease` 0.5 to 0.7. Capped disks: 1.0 and twice a backlog; with `read_lease` 0.3 to 0.7 |

### 3,000 tenants

Every tenant was written and read back; then 300 wrote at once, about 2,100 commits/s. A restart lasts from the start of the
process until a `status` command has shown the node caught up on every tenant. `density.py` runs this on a cluster from
`baton up --agents 3`; on the three servers, with the clients elsewhere, the same steps ran from a shell.

| | Three servers | One machine of 8 cores, saturated; two runs |
| --- | --- | --- |
| `status` | 0.57, 0.58, 0.77 s | 0.8 to 4.1 s |
| Keeper restart | 2.16, 2.24, 2.33 s | 1.2 to 3.5 s |
| Page server restart | 1.88, 1.98, 2.08 s | 1.7 to 3.7 s |
| The longest write during these restarts | 0.16 s | 5.3 and 11.4 s; one tenant was swapped |
| Memory per suspended tenant: keeper, page server | | 18 to 20, 41 to 61 KiB |

`tenant create --no-start` takes 70 ms on that one machine (p50 of 100; at most 133 ms). `status` takes 0.46 s for 399 nodes
on 100 machines.

### Loss of a zone

`zone_loss.py`: 30 machines in three zones, each with a keeper, a page server, an agent and a proxy; one etcd member and
one controller per zone. 900 tenants make 10,700 commits/s through the proxies of two zones, and all processes of the third
are frozen, or killed without closing their connections. The outage runs from a client's first unanswered write to its next
acknowledged one.

| Fault | Computes lost | Outage p50 | Maximum | Per surviving agent | Other tenants: longest write, swaps | History checker on 9 tenants |
| --- | --- | --- | --- | --- | --- | --- |
| Frozen | 300 | 2.9 s | 4.0 s | 13 to 17 | 0.4 s, 0 | Passed; 4 swapped |
| Frozen | 300 | 3.0 s | 4.8 s | 14 to 16 | 0.7 s, 0 | Passed; 1 swapped |
| Killed | 300 | 2.8 s | 4.8 s | 9 to 21 | 0.3 s, 0 | Passed; 8 swapped |

The busiest few tenants are scheduled more writes than their one connection can make, so these runs say nothing about
latency. They end before `dead_timeout`, so no keeper is replaced.

### Scaling

Machines of 2 cores, each with all four roles, 4 tenants and 32 closed-loop clients. etcd, the controller and the blob
service share one further machine. Placement divides the fleet into [cells](../docs/configuration/controller.md#placement) of three,
so what still depends on its size is where the clients are. The table has commits/s per machine, as the mean of three
alternating runs of 8 s, and the fraction of linear growth.

| Machines | Clients on the first host of their URL | Clients anywhere, through that host's proxy | Clients anywhere, through their own machine's proxy |
| --- | --- | --- | --- |
| 3 (five sets) | 1,290 (sets: 1,070 to 1,430) | 1,210 | 1,180 |
| 9 | 1,220: 0.95 | 1,030: 0.85 | 920: 0.78 |
| 30 | 1,320: 1.03 | 1,090: 0.90 | 920: 0.78 |
| 99 | 1,140: **0.88** | 930: **0.77** | 800: **0.68** |
| 99, in total | 111,600 to 113,300 | 88,600 to 96,000 | 77,700 to 80,500 |
| Packets per commit at 3 and at 99 | 3.4, 3.9 | 4.5, 6.1 | 4.4, 7.4 |

With 3 machines a third of the "anywhere" clients happen to be beside their primary. Only the run at 99 also carried the
history checker, which found no violation on 3 tenants; no fault was injected. These runs predate the balancer's tolerance for
fluctuating traffic, and it made 398 moves during the one at 99.

### A bulk load beside a small tenant

`noisy_neighbor.py`: three machines with a keeper, a page server and an agent each. The small tenant makes 300 writes/s.

| `max_batch_share` | p99 alone, ms | p99 beside the load, ms | Ratio | Bulk load, MB/s |
| --- | --- | --- | --- | --- |
| Default | 27, 37, 58, 31 | 76, 106, 115, 208 | 2.8, 2.9, 2.0, 6.7 | 121 to 158 |
| 32 kB, beside 3,000 suspended tenants | 35, 71, 116 | 113, 94, 37 | 3.2, 1.3, 0.3 | 65 to 100 |

The disks are not capped. The second row's baseline is too noisy to support its ratios. The keeper's share bounds only its
syncs; nothing divides the network or the cores between tenants.

### 200 small tenants

Three server machines hold either 200 tenants or 200 primaries with two standbys each (`peer.py`), with
`shared_buffers=32MB`. Three machines of 4 cores run the closed-loop clients and the proxies or HAProxy. The systems alternate,
and Baton's tenants are suspended while the peer runs.

| Commits/s | Baton | Peer | Ratio of the medians | p99 in ms: Baton, peer |
| --- | --- | --- | --- | --- |
| Capped disks, 1 client per tenant | 9,900, 9,640, 9,380 | 1,090, 1,130, 1,140 | 8.6 | 39 to 61, 297 to 346 |
| Not capped, 1 client per tenant | 13,060, 12,300, 12,180 | 9,800, 9,880, 9,730 | 1.3 | 29 to 35, 51 to 64 |
| Not capped, 4 clients per tenant | 21,060, 21,280, 21,870 | 15,070, 14,940, 14,410 | 1.4 | 67 to 74, 143 to 180 |
| 60 tenants, 1 client each; everything on one machine, not capped | 6,930, 7,760, 5,420 | 3,150, 3,500, 3,550 | 2.0 | 19 to 27, 40 to 45 |

| Per commit on the servers, with 1 client (`machine_cost.py`) | Baton | Peer |
| --- | --- | --- |
| Packets to other machines | 4.5 | 11.3 |
| Context switches | 19 | 38 |
| Disk flushes | 0.2 | 1.6 |
| CPU time | 1.3 ms | 2.0 ms |

Without the cap a sync takes under a millisecond. Both systems then wait for two round trips of a tunnel that their load slows
down, and their backends cost the same. The one machine's disk holds no more than 60 of the peer's clusters. The history
checker did not run beside these measurements.

### One tenant across three zones

The parcel workload with 1 million parcels and 192 clients, on three machines. Clients, proxy or HAProxy, primary and one
keeper share the first; the others have a standby, or a keeper and a page server. The blob service is on tmpfs on the third.
Each of three rounds measures the ceiling's saturated rate, then runs every system at half of it for 30 s after 14 s of
warm-up (the ceiling for 8 s). The peer has `checkpoint_timeout=30s`, so each run spans a checkpoint, at a higher cost than
with its default. `baseline` has no command to deploy it on several machines.

```sh
bench/fleet/peer.py STEP ... --set shared_buffers=4GB --set checkpoint_timeout=30s --set max_wal_size=3GB --set min_wal_size=3GB
bench/workload/run URL --parcels 1000000 --clients 192 --threads 4 --warmup 14 --seconds 30 --rate RATE
```

Latencies are in ms, by round; those above 500 measure a backlog. Capped and uncapped disks ran on different machines.

| Disks; transactions/s; steal | System | Write p50 | Write p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- | --- |
| Not capped; 14,000, 12,000, 13,500; 0 to 2% | Ceiling | 1.8, 1.2, 1.0 | 14, 6.4, 9.5 | 1.7, 1.1, 0.8 | 14, 6.0, 9.1 |
| | Peer | 16, 17, 21 | 115, 65, 87 | 10, 11, 13 | 98, 56, 76 |
| | Baton | 9.0, 9.8, 29 | 71, 64, 1,546 | 3.9, 4.2, 15 | 33, 34, 1,534 |
| | Baton, `read_lease` | 4.8, 5.2, 7.0 | 55, 39, 58 | 1.2, 1.7, 2.0 | 34, 31, 38 |
| Capped; 13,500, 11,000, 15,500; 1 to 13% | Peer | 22, 12, 22 | 1,025, 55, 293 | 14, 4.3, 15 | 1,007, 44, 287 |
| | Baton | 4,687, 11, 564 | 6,545, 55, 1,619 | 4,677, 6.0, 556 | 6,540, 29, 1,613 |
| | Baton, `read_lease` | 24, 8.0, 15 | 722, 37, 91 | 10, 2.1, 4.7 | 710, 24, 67 |
| Capped; 7,000; 8 to 18% | Peer | 7.7, 8.5, 7.5 | 32, 31, 417 | 1.4, 1.6, 1.4 | 13, 15, 321 |
| | Baton | 7.0, 7.7, 11 | 19, 21, 47 | 4.4, 4.8, 7.2 | 13, 15, 30 |
| | Baton, `read_lease` (15 s) | 5.7, 6.4, 11 | 16, 20, 63 | 1.3, 1.4, 2.9 | 8.7, 9.6, 41 |

A commit costs one round trip and one sync. The term check adds a round trip to every read; `read_lease` removes it, which
lowers read p50 by about 3 ms and keeps the rate in the runs where the default falls behind.

At half the ceiling's rate, the first machine is 70 to 80% busy with every replicated system, because the network's tunnel
also runs on its cores. Queueing for those cores probably sets p99, since reads have nearly the tail of writes. Halving the
peer's p99 needs less CPU time per transaction there, not a faster journal, whose p99 is about 1 ms.

## Failures at the peak

One otherwise idle 32-core virtual machine (AMD EPYC) runs every node and the clients. The load is the parcel workload
at 75,000 transactions/s from 128 clients that reconnect; transactions that cannot start in time queue up. Each run
checks the stored rows against the acknowledged writes.

```sh
PGSSLMODE=disable bench/failover/run --warmup 25 --seconds 7 --pause 0.3 --verbose \
  compute_crash planned_swap machine_freeze keeper_crash pageserver_crash
bench/failover/resume
```

The outage is the longest time without an acknowledged write. The faults of one run follow each other, so the keeper dies while
the frozen machine's backlog may still drain. Write p99 was 2.8 to 3.5 ms before the first fault, and steal below 1%.

| Fault | Target | Outage in three runs | p99 within twice normal again; target 5 s |
| --- | --- | --- | --- |
| Compute killed | 0.5 s | 0.15, 0.13, 0.13 s | 2.5, 2.0, 2.5 s |
| `tenant swap` | 0.3 s | 0.11, 0.13, 0.11 s | 5.0, 4.5, 4.5 s |
| The primary's machine frozen | 2 s | 1.48, 1.45, 1.48 s | **Missed:** over 7 s in each |
| One keeper killed | None | 6, 7, 5 ms | Over 7 s twice, 0.5 s |
| The owning page server killed | 1 s | 5, 8, 5 ms | 0.5 s in each |

The comparison with `baseline` ran on 8 cores, at half to two thirds of that machine's saturation:

```sh
PGSSLMODE=disable bench/failover/run --parcels 1250000 --clients 32 --processes 2 --rate 20000 --warmup 25 --seconds 12 \
  --set shared_buffers=2GB --verbose compute_crash    # or machine_freeze, with --seconds 20
```

| Three runs | Highest write p99 | Normal again after | |
| --- | --- | --- | --- |
| Compute killed | 0.36, 2.7, 0.45 s | 1.5 s, over 12 s, 1.5 s | The second had 4% steal and a backlog before the crash |
| The same, `baseline`, in alternation | 2.0, 4.0, 4.1 s | Over 12 s in each | The last two had a backlog before the crash |
| The primary's machine frozen | 1.7, 1.8, 1.7 s | 10, 9, 10 s | |

A frozen machine's outage alone builds 1.4 s of backlog, which took 5 to 6 s to drain; p99 then stayed at 2 to 3 times its earlier
value while demand reads continued. [The journal](cache-after-a-swap.md) compares prewarming with a warm standby.

A suspended tenant with 4 GB of shared buffers answers `psql` in 176 ms (169 to 182, five resumptions), against 21 ms
while it runs. The target is 300 ms.

500 consecutive swaps under a light load, on a busy machine, lost no write and leaked no process, shared memory segment,
descriptor or directory (`BATON_SWAP_COUNT=500 ./baton pytest -s tests/integration/swaps/test_consecutive_swaps.py`):

| 125 swaps each | `tenant swap` | Compute killed | Compute frozen | Machine frozen |
| --- | --- | --- | --- | --- |
| Median outage | 0.10 s | 0.29 s | 1.17 s | 1.46 s |
| Longest outage | 0.28 s | 0.53 s | 1.50 s | 1.91 s |

In two more runs, beside sanitizer tests, the longest outages were 2.0 and 3.3 s.
A lightly loaded tenant has no spare postmaster, which is why its crash takes longer than one at the peak.

## The page path

The commands are in [bench/storage](../bench/storage/README.md). Unless stated, each ran alone on an AMD EPYC virtual machine with
8 cores and 32 GB, whose speed varies by up to a third between runs. Tables give the median and range of three alternating
rounds, and every result was correct. Baton's PostgreSQL is built with profile-guided optimization, and the stock one is not.
`baseline` runs these scripts without their option `agent.prewarm_workers=0`.

| Target | Result |
| --- | --- |
| Four times `shared_buffers` at 0.8 times the ceiling | **Missed:** 0.60 to 0.71, and 0.69 to 0.83 once the file cache is full; 2.5 times `baseline` |
| `COPY`, index builds, `VACUUM`, dump and restore no slower than the peer | Met: 0.5 to 1.0 times its time |
| A cold scan no slower than the peer | **Missed:** 1.6 times its time, and up to 3 times from disk |
| A page server's core ingests 300 MB/s of small records | **Missed:** 155 MB/s |
| It serves 120,000 pages/s in batches | **Missed** for two of three relations: 108,000 to 132,000 |
| One page within 1.5 bare round trips | Met: 1.0 to 1.4 |
| 2 million page requests a minute from 300 cold computes | Met on 32 cores. The aim of 10 times that is **not shown**: 7.6 times with half the default threads |

### Data larger than memory

`small_memory.py baton ceiling`: 5 million parcels, 226 MB of buffers and 128 clients, for 15 s. The kernel caches the ceiling's
files and Baton's file cache alike.

| | Transactions/s | Of the ceiling, by round |
| --- | --- | --- |
| Ceiling | 37,300 (28,100–37,700) | |
| Baton | 22,200 (18,500–26,300) | 0.66, 0.70, 0.60 |
| Baton with all data in its buffers (`--data-ratio 0.25`) | 30,200 (26,800–30,500) | 0.95, 0.81, 0.81 |
| `baseline` | 8,800 (8,200–9,200) | 0.29, 0.25, 0.24 |

Three rounds on another machine gave 0.62, 0.60 and 0.71. With `--warmup 40`, which lets the file cache fill first, Baton ran at
29,100 (25,400–31,700) and the ceiling at 36,800 (35,000–43,900): 0.72, 0.83 and 0.69.

The roofline is the row with all data in buffers, because a miss costs the ceiling about as much as it costs Baton. Storing pages
takes 2.7% of the machine, reading them 2.3%, and page servers 1.2%. The rest is waiting: 14% of the machine is idle against the
ceiling's 3%, and 128 backends on 8 cores are preempted while they hold the extension and buffer mapping locks.
[The journal](file-cache.md) has each change's gain. This has not been measured on 32 cores.

### Bulk operations

`maintenance.py baton peer --rows 2500000 --shared-buffers SIZE`: a table of 400 MB, in seconds.

| | Baton, 1 GB | Peer | `baseline` | Baton, 128 MB | Peer | `baseline` |
| --- | --- | --- | --- | --- | --- | --- |
| `COPY` | 3.4 (3.2–3.6) | 5.3 (4.9–5.4) | 3.5 (2.7–3.8) | 3.0 (2.8–3.4) | 5.0 (4.1–5.5) | 3.5 (3.2–3.8) |
| Two index builds | 1.5 (1.5–1.6) | 3.1 (3.1–3.3) | 4.6 (4.4–4.9) | 1.9 (1.7–2.1) | 3.0 (2.9–3.1) | 4.9 (4.3–4.9) |
| The first `VACUUM ANALYZE` | 0.31 (0.28–0.33) | 0.61 (0.57–0.67) | 2.3 (2.2–2.4) | 0.62 (0.60–0.66) | 0.63 (0.63–0.66) | 3.2 (2.7–4.1) |
| Scan after a restart | 0.22 (0.20–0.22) | 0.14 (0.11–0.14) | 1.1 (1.0–1.1) | 0.19 (0.19–0.22) | 0.12 (0.12–0.13) | 1.1 (1.1–1.1) |
| The same, the kernel's cache emptied | 0.28 (0.27–0.29) | 0.15 (0.15–0.16) | 1.1 (1.0–1.1) | 0.46 (0.35–0.47) | 0.15 (0.15–0.16) | 1.1 (1.1–1.2) |
| `pg_dump` | 1.9 (1.7–2.1) | 2.2 (1.9–2.3) | 2.5 (2.4–2.6) | 1.8 (1.7–2.0) | 2.1 (1.8–2.2) | 2.5 (2.4–2.8) |
| `pg_restore` | 4.9 (4.7–5.0) | 6.2 (6.2–7.0) | 7.7 (6.6–7.8) | 4.8 (4.6–5.0) | 5.5 (5.5–6.3) | 7.5 (7.3–8.0) |
| `VACUUM` after deleting half | 0.42 (0.39–0.48) | 0.55 (0.48–0.55) | 0.61 (0.53–0.62) | 0.78 (0.76–0.92) | 0.91 (0.86–0.95) | 2.8 (2.6–3.7) |
| A scan after that | 0.08 (0.07–0.08) | 0.11 (0.11–0.11) | 0.12 (0.11–0.12) | 0.20 (0.19–0.21) | 0.08 (0.08–0.09) | 0.83 (0.75–0.96) |

A scan has too little work of its own to hide a read. The peer copies a page from the kernel in about 1.5 µs. Baton's backend
spends 2.5 µs on receiving it, and a page server 7 to 10 µs on decompression, redo and three copies, which takes the other half of this
machine. [The journal](bulk-operations.md) has the profile.

### One page server

| `pageserver_ingest_bench`, `single_node.py pageserver` | Baton | `baseline` |
| --- | --- | --- |
| 70-byte records through sealing, MB per CPU second, 12 rounds | 155 (123–210); on a faster machine 176 (117–230) | Cannot run it |
| 2.3 kB rows | 390 (338–429) | |
| Batches of 16, thousand pages/s per core: `parcel` | 108 (89–114) | 28 (20–33) |
| `parcel_pkey` | 109 (103–122) | 101 (98–130) |
| `scan_event` | 132 (99–159) | 62 (59–66) |
| One page, in bare round trips of 75 to 105 µs | 1.2 (1.0–1.4) | 1.2 (1.0–1.6) |

Decoding and indexing small records run at 510 to 850 MB/s, so a seal would need at least 460 MB/s. It has 160 to 280: a quarter
compacts hot pages for their images, a fifth is LZ4, and a third waits for entries that left the CPU cache. A shard seals two
memtables beside its ingest thread, so it is not limited to one core. [The journal](page-store-ingest.md) has the
rejected options.

### Many cold computes

`cold_clients.py`: one page server has many branches of one tenant. Each commits every 100 ms, and a third of the requests wait
for the next commit. No request failed or was shed.

| Machine | Requests/s offered | Served | p50, p99 at replayed positions | Server's cores |
| --- | --- | --- | --- | --- |
| 8 cores, `--tenants 32`, 4 serving threads | 33,334 | All | 0.5 to 0.7, 6 to 13 ms | 2.1 to 2.4 |
| | 256 outstanding per client | 96,000 (93,000–120,000) | 16 to 33, 52 to 94 ms | 3.3 to 3.6 |
| 32 cores, 300 tenants, 8 serving threads; one run of the older commit d1221c8 | 33,334 | All | 0.36, 1.6 ms | 3.4 |
| | 256 outstanding per client | 254,000 | 271, 601 ms | 8.3 |

A request costs 30 to 38 µs, so 333,000 per second need 10 to 13 threads (extrapolated); the default on 32 cores is 16. On 8 cores,
300 computes leave too little CPU time: 33,334 per second were served, but after 0.4 s at the median. The benchmark's requests for
the next commit wait 140 ms, because unlike a compute it does not make the primary announce its commit position.

## Storage

The commands are in [bench/storage](../bench/storage/README.md). The machines are AMD EPYC virtual machines with 8 cores
and one disk unless stated. Their speeds vary by up to a factor of two, and the hypervisor withholds some of their CPU time (steal).

| Target | Result |
| --- | --- |
| A page server stopped for 30 minutes at 40 MB/s | Met at the full rate, with a retention of 30 s |
| Object storage down for 30 minutes | Met at 8 MB/s, as much as the disks hold. At 40 MB/s only shorter outages ran, and their drain of 5 times the rate was met in two runs of four |
| One hour on ten times the disk cache | Right answers; memory, disk and objects level off. Read latency does **only in the intervals without CPU steal** |
| Write p99 within 1.2 times during a keeper rebuild at the peak | **Missed** with a backlog to copy: 1.4 times on one machine, 3.6 times on three. Without a backlog 1.0 and 1.5. At 40 MB/s, but a fifth of the writes |
| Keeper: 80% of the disk's bandwidth; p99 of 1,000 tenants within 2 times | Both **missed:** 1,390 MB/s is as fast as `dd`, but half of the disk's limit; 2.3 times (2.1 against 1.0 ms) |

### Long faults

The history checker recorded
every run and found no violation, every read was right, and no request failed outside a swap. A write replaces a group of 64
incompressible rows, 122 kB. Sizes are peaks of one node.

```sh
vacuum="--set autovacuum_naptime=5s --set autovacuum_vacuum_cost_delay=0"
bench/storage/endurance.py pageserver-stop --output a --max-disk-gb 40 --retention 30s --data-mb 512 --shared-buffers 4GB \
  --write-mb-per-second 37.5 --node-option blob.data_dir=/dev/shm/blob --node-option pageserver.deletion_delay=10s \
  --node-option pageserver.cache_size=7GB --set baton.file_cache_size=0 $vacuum
bench/storage/endurance.py object-storage-outage --dir site --output b --max-disk-gb 99 --data-mb 256 --shared-buffers 2GB \
  --write-mb-per-second 7.2 $vacuum
bench/storage/endurance.py small-cache --output c --max-disk-gb 20 --data-mb 1024 --write-mb-per-second 5
```

**The owner stopped** for 30 minutes at 41 MB/s, 74 GB of WAL; one run. Write p99 was 5.7 ms in the 40 s before, 8 to 18 ms
during the stop and 13 ms after it, and the slowest write took 58 ms. A keeper's journal grew from 0.3 to 1.2 GB and stayed
there; object storage stayed at 10 to 12.5 GB. The restarted server was `up` after 0.5 s and had downloaded 3.7 GB of current
layers after 9.8 s: 9 times the write rate in bytes, and 184 times in WAL covered, since it adopts the manifest instead of
replaying. It then served the whole table alone.

**Object storage down**, with three swaps and three crashes of the primary. The drain ends when `tenant flush` returns, and
the load continues meanwhile. The seven machines, of 2 to 8 cores, hold one keeper, page server or blob service each, and the last
the other roles; their network carries at most 250 MB/s into the blob service, which receives each byte as WAL and as pages.

| Machines | Outage | WAL | Backlog | Next commit after a swap | Drain | Times the write rate |
| --- | --- | --- | --- | --- | --- | --- |
| Seven | 30 min | 8.1 MB/s | 14.6 GB | 0.28 to 0.71 s | 73 MB/s | 9 |
| Seven | 6 min | 41 MB/s offered, 27 held | 10 GB | 0.27 to 0.67 s | 63 MB/s | **2.3**, bound by the network |
| One, three runs | 78 s | 41 MB/s | 3.2 GB | 0.06 to 0.37 s | 173, 242, 286 MB/s | **4.2**, 5.9, 7.0 |

In the long outage a keeper grew to 14.5 GB and a page server to 19 GB; for 30 minutes at 40 MB/s that extrapolates to 72 and
94 GB. Object storage then grew to 48 GB, all of its disk, until merged layers were deleted. Write p99 was 13 ms before the
first swap and 43 to 132 ms between the later ones. A new primary reads a table that the history checker's transactions have
bloated page by page over the network, so single writes took up to 4 s, and 12 s in the 6-minute run.

**Ten times the disk cache:** 1 GB of rows, a cache of 102 MB and 5.7 MB/s of WAL; one run. Autovacuum and the load read 9,500
pages/s, for which the page servers download 200 to 310 MB/s. The cache stayed at 107 MB, and the slowest write took 2.1 s.
Latencies are p50 and p99 in ms. The last two columns count only the intervals of 10 s with less than 2% of steal, which are 44 to 73% of them.

| Minutes | RSS, MB | Objects, GB | Objects | Steal | Extents of a group | Row read | Group read | Row, no steal | Group, no steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 10 | 707 | 6.9 | 2,041 | Not recorded | 1.1 | 4.0, 19 | 8.3, 42 | | |
| 10 to 20 | 742 | 7.9 | 2,334 | 1% | 1.3 | 3.5, 13 | 7.8, 29 | 3.2, 7.8 | 7.2, 19 |
| 20 to 30 | 733 | 7.3 | 2,097 | 4% | 1.6 | 3.8, 25 | 8.9, 74 | 3.3, 8.9 | 7.5, 28 |
| 30 to 40 | 766 | 7.3 | 2,109 | 7% | 1.8 | 4.7, 37 | 12.3, 107 | 3.4, 8.1 | 7.4, 26 |
| 40 to 50 | 731 | 7.6 | 2,211 | 6% | 2.1 | 4.1, 48 | 10.5, 166 | 3.2, 8.4 | 8.1, 29 |
| 50 to 60 | 744 | 7.8 | 2,261 | 10% | 2.3 | 4.9, 92 | 13.6, 318 | 3.8, 9.1 | 9.6, 42 |

A row read always needs the same number of pages, and is level without steal. A group read slows as updates scatter its rows
over more extents of 256 kB. **Over all intervals the p99 rose sevenfold,** along with the steal; the run does not prove that
steal is the only cause.

### Write amplification

`write_amplification.py --rate 8000 --read-weight 0 --parcels 2000000 --seconds 150 --set shared_buffers=4GB --set
baton.file_cache_size=0`: 22 MB/s of WAL, which nearly saturates the 8 cores. Bytes per byte of WAL, over three runs:

| Role | Written | Kept |
| --- | --- | --- |
| Three keepers | 3.3 to 3.6 | 0 |
| Two page servers | 2.2 | 1.9 |
| Object storage | 2.1 | 2.0 |

The workload's payload is incompressible, so 10 minutes at 40 MB/s keep 94 GB (extrapolated). With `--retention 1min` and
`pageserver.cache_size=2GB`, 10 minutes at 20 MB/s used at most 16.4 GB for these roles, 12 GB of it in object storage.

### A keeper rebuild

On machines of 8 cores, with at most 1% steal. They sustain fewer than 9,000 parcel writes/s, so the load is 3,000 of them
plus large WAL records up to the stated rate, and no reads. No write failed, and the history checker passed in every run.
`baseline` has no history checker and was not run.

```sh
bench/storage/rebuild.py --rate 3000 --read-weight 0 --extra-wal-mb-per-second 32 --clients 64 --processes 2 \
  --parcels 500000 --set shared_buffers=4GB --backlog-seconds 25
# Three machines: --dir SITE --keeper ID --clients 96 --parcels 1000000
```

An empty keeper skips WAL that is in object storage. During an object storage outage it copies the backlog, here 25 to 28 s
of WAL, and what is written meanwhile. Three runs each:

| Machines, WAL | Object storage | Rebuild, s | Write p99 before, ms | During the rebuild | Ratio |
| --- | --- | --- | --- | --- | --- |
| One, 40 MB/s | Up | 0.4 to 0.8 | 5.7, 6.1, 5.5 | 4.4, 6.1, 6.1 | 0.8, 1.0, 1.1 |
| | Down | 9.5 to 10.1 | 4.1, 3.3, 4.6 | 5.9, 4.7, 3.7 | 1.4, 1.4, 0.8 |
| Three, 20 MB/s | Up | 0.9 | 10.7, 9.4, 12.6 | 12.6, 13.4, 11.3 | 1.2, 1.4, 0.9 |
| | Down | 21 to 28 | 16.5, 9.2, 9.1 | 31.2, 13.9, 11.0 | 1.9, 1.5, 1.2 |
| Three, 40 MB/s | Up | 0.8 to 1.0 | 27.5, 8.6, 7.5 | 46.5, 8.0, 11.5 | 1.7, 0.9, 1.5 |
| | Down | 31 to 45 | 105, 5.5, 9.5 | 47.9, 20.1, 45.2 | 0.5, 3.6, 4.7 |

During a rebuild, every commit needs both other keepers, and one of them also sends the backlog at about twice the write
rate. On three machines that traffic shares a tunnel on which earlier runs at 40 MB/s retransmitted 3 to 6% of the bytes. Copying is
limited by rate, but does not yet slow down when commits do. With 4 to 6% steal, the ratios on one machine were 1.2 to 2.6.

### One keeper

`single_node.py keeper`, alternating with `baseline`, three times on each of two machines of 8 cores; steal was 3% in one run
and otherwise 0. The keeper uploads to a blob service on tmpfs on the same machine. Six earlier runs with up to 2%
steal were slower: 1,100 to 1,420 MB/s, and a p99 of 1.1 to 3.2 ms for one log and 1.9 to 5.6 for 1,000. Median and range:

| | Baton | `baseline` |
| --- | --- | --- |
| 15,000 appends/s of 2.8 kB to one log: p50, ms | 0.47 (0.37–0.52) | 0.74 (0.65–1.18) |
| p99 | 1.00 (0.84–1.26) | 1.51 (1.11–5.84) |
| The same over 1,000 logs: p50 | 0.59 (0.51–0.66) | 0.74 (0.55–1.20) |
| p99 | 2.11 (1.71–3.14) | 2.79 (1.77–7.22) |
| Bulk appends, MB/s | 1,390 (1,220–1,830) | 650 (590–1,090) |
| `dd` with 8 MiB synced writes, just before | 1,330 (1,110–3,360) | 1,480 (1,010–2,290) |

**Latency.** A synced write takes 0.14 ms, as two disk requests, because these disks have no FUA. An append also waits for
the previous batch, and for four wake-ups in the keeper and the client. The longer tail of 1,000 logs is not profiled; their
progress records are all written in one batch, every 250 ms.

**Bandwidth.** `dd` understates the disk, because it fills its buffer between writes: a writer with a prepared buffer reaches
1,500 to 4,400 MB/s, typically 2,900. At 1,550 MB/s the keeper's thread is 80% busy, which limits it to about 2,000: two
copies take 25% of its time, receiving 15% and checksums 12%. For 10 s after another tenant has written, `max_batch_share`
limits a log further; the benchmark turns it off.

**With 3,000 IOPS and 125 MiB/s,** `keeper_bench --rate=3000` has a p50 of 1.0 to 1.1 ms and a p99 of 3.8 to 12.6 ms once the
keeper has detected the limit. In its first 10 s, p99 is 39 to 52 ms.
