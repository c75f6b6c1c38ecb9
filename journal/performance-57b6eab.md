# Performance of release 57b6eab

These figures left [the manual](../docs/performance.md) when the request path and the page store changed. Those of
[three zones](reference-deployments.md) and of [busy neighbors](noisy-neighbors.md) have files of their own.

## One machine

Each cell has the median and the range of three alternating runs. **The runs were short:** 7 to 10 s for the parcel workload and 3 s for the others.
The peer, behind HAProxy, and 0.1.0 mostly had more steal than Baton, up to 5 cores, which favors Baton. 0.1.0 refuses 512 clients by default.

| Transactions/s, unless stated | Baton | Peer | Baton 0.1.0 |
| --- | --- | --- | --- |
| Saturated, 128 clients | 73,900 (73,700–79,200) | 74,600 (69,900–75,500) | 63,200 (63,000–67,900) |
| 512 clients | 118,000 (117,100–119,300) | 87,200 (83,200–98,700) | |
| 1,400 clients | 104,100 (101,700–109,800) | 75,000 (57,900–76,800) | |
| The whole machine's CPU time per transaction at 512 clients, µs | 202 (194–204) | 249 (247–285) | |
| Write p99 at half the peak, ms | 2.9 (2.6–7.0) | 5.6 (5.6–12.5) | 3.2 (2.9–7.0) |
| Write p99 at the peak with 128 clients, which is a backlog, ms | 402 (318–437) | 443 (42–2,255) | 1,705 (1,022–2,038) |
| One hot row | 10,570 (10,370–11,960) | 850 (730–950) | 1,070 (1,050–1,090) |
| Transfers of several statements | 13,100 (13,000–14,100) | 19,000 (17,600–20,600) | 13,900 (13,800–14,200) |
| sysbench read-write, whose rows are not checked | 2,700 (2,480–2,730) | 4,050 (3,480–4,450) | 2,720 (2,720–3,050) |
| Job queue | 11,600 (11,000–11,800) | 7,400 (7,000–8,100) | 10,400 (10,300–10,500) |
| Wide JSON rows | 9,200 (9,100–9,800) | 8,100 (8,100–8,800) | 9,600 (9,300–9,900) |
| Results of 50,000 rows | 89 (84–91) | 89 (81–98) | 89 (87–90) |
| Commits of one connection | 908 (900–916) | 724 (243–783) | 900 (896–954) |
| A connection per transaction | 100 (93–105) | 72 (71–74) | 46 (44–48) |

**Twice the peer is missed here:** the best rates differ by 1.35 times, because clients, proxy and storage share the primary's cores
([profile](backend-pool.md)). Transactions of many statements reach only 0.7 times the peer.

**The peak has too little headroom.** In one run of 10 minutes with 128 clients (`baton,retention=1min,pageserver.cache_size=4GB --cases
peak,seconds=600`), the rate averaged 75,015/s, but a backlog formed whenever autovacuum ran. Write p99 was 12 ms in the first minute and 0.7 to 3.5 s in
the others. Saturation with 512 clients afterwards was 88,600/s.

Every node and the clients share 32 cores and one disk. They use a non-loopback address in a network namespace.

```sh
./baton bench comparison.compare baton peer
```

## Failures

No write failed in these runs, and the stored rows equalled the acknowledged writes. Half the peak has the median and range of three faults, and the
peak has one. **At the peak, recovery misses its targets** of a 0.2 s wait, and of a normal p99 within 1 s after a crash and 3 s after a machine loss.

| Load | Fault | Outage, s | Longest wait, s | Until p99 is normal, s |
| --- | --- | --- | --- | --- |
| Half the peak | Planned swap | 0.10 (0.09–0.10) | 0.15 (0.14–0.15) | 0.5 (0.5–1.0) |
| | Compute crash | 0.07 (0.06–0.09) | 0.12 (0.11–0.14) | 0.5 |
| | Frozen machine | 0.45 (0.38–0.46) | 0.49 (0.46–0.53) | 1.5 (1.5–2.0) |
| The peak | Planned swap | 0.10 | 0.44 | Over 7 |
| | Compute crash | 0.05 | 0.22 | 5.0 |
| | Frozen machine | 0.44 | 1.17 | Over 7 |

The benchmark injects each fault into a cluster on one machine, under the parcel workload. It reports the longest time without an
acknowledged write, the longest wait of a write, and the time until write p99 is within twice its normal value again.

```sh
./baton bench failover.faults planned_swap compute_crash machine_freeze --rate 37500 --parcels 1000000 --pause 6
```

### Old and large tenants

The table has the time from a compute's crash to the first write. All runs were on one busy machine. The rows with a delay are from
`./baton bench failover.first_write`; [the journal](constant-size-start.md) has the details.

| Tenant | Round trip | Seconds |
| --- | --- | --- |
| New | 3 ms | 0.23 to 0.40 |
| New | 20 ms, and every node loses 10% of its packets | 4.6, one run |
| 10,000 partitions | 3 ms | 0.24 to 0.33 |
| Aged, with an old prepared transaction; ten times as old | 3 ms | 0.28 to 0.54; 0.46 to 0.84 |
| 110 MB; ten times the data | 3 ms | 0.26 to 0.49; 0.36 to 0.66 |
| 1,000 unlogged tables; 10,000 | 3 ms | 0.39 to 0.56; 0.58 to 0.60 |
| Those six tenants | 20 ms with 10% loss | 2.3 to 6.8 |
| 15,000 unlogged tables | Loopback | 0.13, one run |
| 280 million multixact members | Loopback | 0.13, one run |
| 256 GiB | Loopback | 0.12 and 0.13 |
| After a bulk load, with page servers that run 2% of the time | Loopback | 1.4, one run |

### Degraded machines

When the primary's machine had 100 or 700 ms of delay, 20 or 40% packet loss, 10 Mbit/s or 15 disk writes per second, a successor was
ready after 2.5 to 3.7 s. These are single runs of `tests/integration/swaps/test_degraded_machines.py` on one busy machine, with a
simulated slow disk.

## Sessions and logical replication

These figures come from one busy machine, and are single runs unless they have a range.

| Measure | Result |
| --- | --- |
| Memory per idle session, among 10,000 without client TLS | 11.8 kB in the compute and 5.9 kB in the proxy |
| [Exchanging a backend's session](session-state.md#cost), estimated from profiles | 1.0 to 1.5 µs per transaction |
| 100 planned swaps under pgbench with 16 clients and 300 transactions/s | No error and no lost write |
| [Decoding a backlog](logical-replication.md#measurements) with `pg_recvlogical` and `pgoutput` | 43 to 52 MB/s |
| Write p99 of `pgbench -N -c8` without and with that consumer | 15.5 to 17.7 ms; 18.1 to 20.0 ms |
| Write outage of `tenant cutover` at 200 transactions/s | 0.3 s |
