# Control groups, and bulk WAL that yields to other tenants

## Problem

In release 0.1.0, a bulk load raised a small tenant's write p99 by 2.0 to 6.7 times ([tenant-isolation.md](tenant-isolation.md)).
The target is 1.5 times in the worst run. CPU time was divided among backends instead of tenants, and a tenant's default
`shared_buffers` changed with every swap.

## Results

`fleet.noisy_neighbor` ran on the change of `d1685db`, on six virtual machines with TLS: an agent of 8 cores with cgroup v1, three storage machines of 4, the blob
service, and the clients with their proxy. A tenant makes 500 writes/s through three pairs of a quiet and a disturbed phase of 6 s, which gives 9,000 writes of each
kind. The ratio is the p99 of all disturbed writes, the load's start included, to the median of the quiet phases' p99. Without a load it was 0.99. Settings are the defaults, except that the
scanning tenant has 128 MB of buffers and no file cache. The rebuild has two pairs, with 20 MB/s of further WAL and a backlog of 20 s, and counts from the keeper's crash.
Each run starts a new cluster, in alternation with 0.1.0. The history checker passed in all of them.

| Beside | Ratio | p99 in ms, quiet / disturbed | Ratio in 0.1.0 | Its disturbed p99 | MB/s; in 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| A bulk load | 1.31, 1.23, 1.47 | 11.3 / 14.8, 14.0 / 17.2, 22.8 / 33.6 | 2.42, 1.46, 1.46 | 19.6, 19.5, 23.4 | 33, 25, 23; 90, 100, 100 |
| CPU-bound queries | 1.30, 1.37, 1.27 | 10.1 / 13.2, 10.0 / 13.7, 13.8 / 17.6 | 4.38, 2.74, 3.83 | 56, 48, 41 | |
| Scans | 1.22, 1.29, 1.08 | 10.0 / 12.2, 9.1 / 11.7, 11.3 / 12.2 | 1.33, 1.31, 1.91 | 19.3, 17.6, 19.3 | |
| Its own bulk load | 1.91, 1.31, 1.06 | 6.1 / 11.6, 11.9 / 15.6, 18.4 / 19.6 | 93, 80, 96 | 1,249, 1,198, 1,638 | 53, 52, 43; 130, 133, 121 |
| Its own index builds | 1.89, 1.24, 1.34 | 6.9 / 13.0, 11.9 / 14.8, 11.8 / 15.7 | 20, 6.1, 13 | 224, 215, 306 | 31, 32, 33; 49, 52, 46 |
| A rebuild | 1.06, 0.95, 0.97 | 9.5 / 10.1, 15.2 / 14.5, 13.5 / 13.1 | 1.37, 1.05, 2.00 | 15.8, 14.9, 27.3 | 29, 19, 21; 20, 23, 23 |

Every target is met, but three narrowly. The hosts' steal varied, and a higher quiet p99 flatters a ratio: the own loads came closest to their limit in the quietest run.
**The bulk load's lower rate is not repaired,** and in these runs it bought only a few milliseconds of p99.

### Stalls after a load

With 3 s between a load and the next quiet phase, that phase's p99 was 60 to 190 ms. The stalls lasted 100 to 200 ms and came every 2 s. I suspected the keepers' discards and
jemalloc's purging, but no disk stalled, and disabling the purging changed nothing. They coincide with passes of the guest kernel's free page reporting on the agent's
machine, whose period is 2 s. About 570 MB of shared memory is freed there 6 s after a load, probably by a spare postmaster that the load had started. The benchmark now pauses for 10 s (12 s after the loads above),
so these stalls are in neither kind of phase. They probably also explain the void series below.

### The detector

Single runs with a fixed rate show what a bulk load costs on this network, whose tunnel uses the machines' own cores. The quiet p99 was 7 to 10 ms.

| Achieved MB/s | 17 | 33 | 50 |
| --- | --- | --- | --- |
| The neighbor's p50; p99, ms | 4.5; 8.9 | 6.0; 12.2 | 7.2; 15.7 |

So 1.5 times permits about 35 MB/s, and my guess that noise alone had cost the rest of 0.1.0's rate was wrong. `5318953` replaced the 90th percentile of a window's 25 samples
with their mean, in which a stall counts for four times the baseline at most. It also divides the rate among a keeper's consumers and starts it from the minimum. Those parts were not measured separately.

| Detector | The load's MB/s in single runs, not alternating | Disturbed p99, ms |
| --- | --- | --- |
| 90th percentile, 20% above its average | 21, 24 | 87 (with the stalls above), 20 |
| Mean, 50% above a low baseline (chosen) | 34, 27, 41, 34, 44 | 10.6, 15.4, 15.1, 9.7, 10.8 |

The reset every 10 s is meant to keep a long load from becoming the baseline. No load above 6 s was measured, only the rebuilds.

### Time slices

CPU-bound queries left p50 unchanged and added about 5 ms to p99, which suggests that a waking process sometimes waits for the scheduler's tick.

| Design | Ratio beside CPU-bound queries |
| --- | --- |
| Default slices of 2.8 ms, and 0.1 ms for the gateway and the proposer | 1.50, 1.74, 1.75 |
| 0.5 ms for every process (`d437830`; measured by starting the nodes with that slice), in alternation with the first row | 1.30, 1.62, 1.63 |
| 10 ms for a statement that spans two samples of a CPU-time timer (`60c6800`, chosen) | 1.30, 1.37, 1.27 |

The disturbed p99 of the last two is similar, 12 to 14 ms in all but one run, and the last row ran later, with a higher quiet p99. It was chosen because it leaves short statements alone and lets processes outside
Baton preempt too. Short slices on the storage machines gained nothing beside a bulk load (1.38, 1.29, 1.46 against 1.24, 0.95, 1.09) or a rebuild (1.10 against 1.08).

## The first measurements

The remaining sections describe the earlier state, and used an earlier form of the benchmark.

Five virtual machines in three zones, with TLS: three storage machines of 4 cores, one agent with 8, and one of 4 for the clients,
the proxy and the blob service. Each run starts a new cluster, in alternation with 0.1.0. The machines have cgroup v1, and steal
reached 15% on one. **The undisturbed p99 varies by a factor of three, so a single ratio says little.** Every acknowledged write of the small
tenants was read back. The history checker ran only beside the rebuilds, and passed.

`fleet.noisy_neighbor` makes 200 writes/s on 16 connections for 10 s alone, then for 10 s beside the load, each after 2 s of warm-up.
Both tenants have `shared_buffers=128MB`. The first and last rows ran on `3ba8c88`'s change, the others on `375d785`'s.

| Write p99, as a multiple of the undisturbed one | 0.1.0 | Now | Target |
| --- | --- | --- | --- |
| Beside a bulk load, two pairs per run | 0.92, 2.22, 2.66, 2.30, 2.93, 1.86 | 1.39, 1.33, 1.20, 1.07, 1.11, 1.59 | 1.5: **missed** in one of six |
| Beside 64 CPU-bound clients | 0.98, 1.38, 1.05 | 1.28, 1.16, 1.70 | 1.5: **missed** in one of three |
| Beside scans of 590 MB | 0.89, 1.33, 0.97 | 1.05, 1.06, 1.17 | 1.5: met |
| Beside the tenant's own bulk load | 162, 68, 246 (a growing backlog) | 1.18, 1.60, 2.11 | 2: **missed** in one of three |
| During a keeper rebuild with a backlog of 25 s at 20 MB/s | 1.64, 2.24, 5.07 | 4.20, 1.67, 0.65, 0.63 | 1.2: **missed** in two of four |

The rebuild's 4.20 covers only its first 2 s, because the keeper was reported up after 1.0 s instead of the usual 18 to 33 s. Why is unknown, and its logs are gone.
It is probably no safety defect: in 1,000 simulated rebuilds, polled every 0.1 ms, no keeper was up before it had fetched its whole backlog (`RebuildTest`).

An earlier series used 4 connections and ran all three loads on one pair of tenants. It gave 0.78 to 1.41 beside the CPU-bound clients and up to
1.52 beside scans. Its bulk ratios are void: in seven of eight runs, of both versions, the undisturbed p99 after the scans was
26 to 103 ms. The cause was not found.

## Bulk WAL

Keepers now return their [background rate](background-rate.md) to computes, which apply it to bulk transactions while another tenant is active, and
then flush every 64 kB instead of 512 kB. A bulk writer sends the most appends, so its own verdicts are ignored meanwhile.
Page servers receive the rate with each WAL read and pace uploads, compaction output and downloads while they keep up.

The disturbed p99 fell from 25 to 36 ms to 15 to 20 ms. **The bulk load slowed from 59 to 83 MB/s to 23 to 37 MB/s.** The parts were not
measured separately. Prewarming's fixed duty cycle was replaced by the same rate, also without a measurement.

## Control groups

The agent creates groups only if it is alone in its own, which is how a service manager delegates one. Moving a process
can block in the kernel, so a separate thread does it after the start.

The expectation that weights would protect p99 was not confirmed: without groups the ratios beside the CPU-bound clients were 1.19, 0.97 and
1.17. The scheduler probably favors a mostly sleeping process already. The groups' gain is the division of CPU time between busy tenants.

200 tenants with `shared_buffers=32MB` and closed-loop clients on the one agent:

| Version | 1 client each: commits/s | p99, ms | 4 clients each: commits/s | p99, ms | Maximum, s |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 8,274, 8,170, 7,182 | 43 to 47 | 6,808, 6,981, 7,301 | 223 to 371 | 0.6 to 1.1 |
| No groups | 5,242, 6,768, 6,066 | 55 to 71 | 6,657, 7,231, 7,198 | 285 to 312 | 0.5 to 0.9 |
| System processes at 100 times the backends' weight (`417a9f8`, one run) | 5,795 | 110 | 5,234 | 979 | 7.3 |
| Equal weights (`375d785`, chosen) | 5,258, 5,600, 6,011 | 80 to 95 | 7,720, 7,975, 8,655 | 309 to 344 | 2.4 to 2.8 |

The guess that the proposer should have the highest weight was wrong. The kernel divides a group's share among cores by its children's
weights, which presumably left the backends almost none. The same commit lowered the agent's weight from 10,000 to 400. Groups still lengthen the
worst latencies of a saturated machine.

**With one client per tenant, throughput is about 30% below 0.1.0, and 25% without groups.** The agent machine's CPU time, from two samples of 4 s:
backends 29%, proposers 25%, gateways 20%, the network's tunnel 12%. The gateways are new, and a single client gives them nothing to batch.
The peer was not run. Sharing gateways and proposers between a machine's tenants is untried.

cgroup v2 was checked by hand in User-mode Linux 6.1: the groups, their members, `cpu.weight` and `memory.max` were as expected.
`control_group_test.cc` now does that in 3 s, and provokes a kill by `memory.max`. A whole cluster did not finish there within 70 s. The packaged unit was not run under systemd.

## Default size

| Option | Verdict |
| --- | --- |
| One constant | 128 MB slows a busy tenant, and with 4 GB hundreds do not fit |
| The agents' rule, applied once by the controller and stored | Chosen. Suspended tenants count too, so later tenants of a crowded agent get 128 MB until `--memory` is set |

## Idle followers

A conditional GET would save bytes, but is still billed as a request. An idle follower instead polls every 10 minutes: 144 GETs a day instead of 17,280.
A stale manifest is harmless, since a read that misses a deleted layer refreshes it and a new owner reads it first.
