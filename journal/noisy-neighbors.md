# Control groups, and bulk WAL that yields to other tenants

## Problem

In release 0.1.0, a bulk load raised a small tenant's write p99 by 2.0 to 6.7 times ([tenant-isolation.md](tenant-isolation.md)).
The target is 1.5 times in the worst run. CPU time was divided among backends instead of tenants, and a tenant's default
`shared_buffers` changed with every swap.

## Method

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

The rebuild's 4.20 covers only its first 2 s, because the keeper was reported up after 1.0 s instead of the usual 18 to 33 s. Why is unknown.

An earlier series used 4 connections and ran all three loads on one pair of tenants. It gave 0.78 to 1.41 beside the CPU-bound clients and up to
1.52 beside scans. Its bulk ratios are void: in seven of eight runs, of both versions, the undisturbed p99 after the scans was
26 to 103 ms. The cause was not found.

## Bulk WAL

Keepers now return their [background rate](background-rate.md) to computes, which apply it to bulk transactions while another tenant is active, and
then flush every 64 kB instead of 512 kB. A bulk writer sends the most appends, so its own verdicts are ignored meanwhile.
Page servers receive the rate with each WAL read and pace uploads, compaction output and downloads while they keep up.

The disturbed p99 fell from 25 to 36 ms to 15 to 20 ms. **The bulk load slowed from 59 to 83 MB/s to 23 to 37 MB/s.** The parts were not
measured separately. Prewarming's fixed duty cycle was replaced by the same rate, also without a measurement.

- An unused rate grows to 512 MB/s and needs five windows to reach the minimum. The warm-up hides that first half second. A slow start is untried.
- At 2,000 writes/s the rate mostly stayed between 16 and 40 MB/s even before a rebuild, so the detector probably takes noise for congestion.
- The limit applies to each tenant and each transfer, not to their sum.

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

cgroup v2 was checked once in User-mode Linux 6.1: the groups, their members, `cpu.weight` and `memory.max` were as expected.
No kill by `memory.max` was provoked, and the packaged unit was not run under systemd.

## Default size

| Option | Verdict |
| --- | --- |
| One constant | 128 MB slows a busy tenant, and with 4 GB hundreds do not fit |
| The agents' rule, applied once by the controller and stored | Chosen. Suspended tenants count too, so later tenants of a crowded agent get 128 MB until `--memory` is set |

## Idle followers

A conditional GET would save bytes, but is still billed as a request. An idle follower instead polls every 10 minutes: 144 GETs a day instead of 17,280.
A stale manifest is harmless, since a read that misses a deleted layer refreshes it and a new owner reads it first.
