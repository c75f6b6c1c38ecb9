# What the fixes after 57b6eab cost together

Most files in [bugs/](bugs/) say that their cost was not measured. This compares 57b6eab with 4a3a71d, which has all fixes to the
request path that were expected to cost speed. Each cell has the median and the range of three alternating runs on an otherwise
idle 32-core virtual machine. All runs were correct.

```sh
./baton bench comparison.compare baton --rounds 1 --seconds 6 --warmup 2 --cases saturated,client_count=512,seconds=12,warmup=6 \
  half-peak one-connection hot-row transfer job-queue wide-json large-result connect
```

| Transactions/s, unless stated | 57b6eab | 4a3a71d |
| --- | --- | --- |
| Saturated, 512 clients | 118,637 (116,018–119,516) | 104,581 (104,515–112,466) |
| Read p50 at half the peak, ms | 0.64 (0.62–0.66) | 1.34 (1.30–1.42) |
| Write p50 at half the peak, ms | 1.56 (1.50–1.58) | 1.52 (1.48–1.60) |
| Transfers of several statements | 14,997 (14,449–16,250) | 13,186 (12,734–13,260) |
| Commits of one connection | 964 (874–1,044) | 964 (938–1,029) |
| One hot row | 11,479 (11,057–11,586) | 11,771 (10,900–11,954) |
| Job queue | 10,980 (10,830–11,376) | 11,135 (10,694–11,243) |
| Wide JSON rows | 9,978 (9,316–10,110) | 9,728 (9,500–9,760) |
| Results of 50,000 rows | 95.3 (87.2–97.8) | 87.7 (87.3–100) |
| A connection per transaction | 100 (100–114) | 95.5 (89.0–110) |

Saturation and transfers lost 12%, and a read beside writes takes twice as long. The other ranges overlap. The likely cause is that
[every reply now waits for the latest commit](bugs/index-only-scan-reads-unflushed-commit.md), but no fix was measured alone.
Three zones, failures and many tenants were not measured again.

# What the mechanisms of 0.2.0 cost together

This compares 4c35059 with 86a9a3c, which has exclusions, cold logs, timeline states, machine requirements, literal values and TLS on loopback. The method is
as above, with 10 s for the first case and 4 s for the others. The host took CPU time from the last run of 4c35059 and the second of 86a9a3c.

| Transactions/s, unless stated | 4c35059 | 86a9a3c |
| --- | --- | --- |
| Saturated, 512 clients | 98,461 (92,434–99,798) | 99,288 (98,163–102,614) |
| Write p50 at half the peak, ms | 1.62 (1.60–2.12) | 1.65 (1.51–2.71) |
| Read p50 at half the peak, ms | 1.44 (1.43–1.91) | 1.48 (1.34–2.49) |
| Transfers of several statements | 12,438 (8,942–12,816) | 11,669 (11,433–11,830) |
| Commits of one connection | 757 (736–888) | 738 (712–763) |
| A connection per transaction | 80 (80–96) | 94 (91–103) |
| On loopback: from killing an idle primary until a new `psql` has committed, ms; 15 crashes | 202 (190–243) | 227 (203–272) |

All ranges overlap. Transfers were 5 to 11% slower in the two pairs whose first run was undisturbed, so that loss may be real. No mechanism was measured alone.
The throughput cases run off loopback, where both commits encrypt. On loopback, point reads fell from 14,800–16,900/s to 11,300–13,700/s in three alternating runs
on four busy cores. TLS is the likely cause, which was not isolated.

# What the first fixes after 0.2.0 cost together

This compares 0123a43d with dfda2bec, in three alternating runs on an otherwise idle 32-core virtual machine. All runs were correct.

```sh
./baton bench comparison.compare baton,retention=1min --rounds 1 --cases stable-saturated,client_count=512,seconds=12,warmup=6 \
  orm,client_count=128,seconds=8,warmup=2 orm,client_count=16,seconds=6,warmup=2
```

The cold statements ran as in `./baton bench storage.access_paths`, with 1 ms of added delay. A run's figure is the median of three executions.

| Measure | 0123a43d | dfda2bec |
| --- | --- | --- |
| Saturated, 512 clients, transactions/s | 137,677 (122,530–142,599) | 134,866 (131,053–143,799) |
| ORM, 128 clients, transactions/s | 8,329 (7,960–8,931) | 7,910 (7,796–8,809) |
| ORM, 16 clients, transactions/s | 3,154 (2,937–3,247) | 2,843 (2,802–3,143) |
| Cold `INSERT ... SELECT 40000 + id, id`, ms | 101 (100–106) | 1,436 (1,424–1,480) |
| Cold `INSERT` of stored keys, ms | 111 (104–117) | 109 (109–111) |
| Cold nested loop, ms | 104 (99–106) | 105 (97–110) |

A cold `INSERT` with a computed key takes 14 times as long, because [its rows are no longer computed ahead](bugs/rows-computed-ahead.md). The benchmark's own `INSERT`
now reads stored keys, so it does not show this. The ORM case was slower in each pair, by 1 to 10%, but its ranges overlap. The likely cause is that
[every Bind plans its statement](bugs/reused-unnamed-plans.md). No fix was measured alone, and neither were three zones, failures or many tenants.

# What the narrower ingest windows cost

This compares 0123a43d with a1e65263, in three alternating runs on an otherwise idle 32-core virtual machine. Each load is one `INSERT ... SELECT` through a proxy into
a new table without indexes, with `shared_buffers=256MB`, on the cluster of `storage.access_paths`. A run's figure is the median of three executions. The saturated case ran as above.

| Measure | 0123a43d | a1e65263 |
| --- | --- | --- |
| 400,000 rows of 1 kB, s | 2.24 (2.11–2.31) | 2.70 (2.65–2.78) |
| The same with 1 ms added to the packets of agents and page servers, s | 3.02 (2.71–3.26) | 3.85 (3.64–3.93) |
| 2 million narrow rows, s | 1.09 (0.99–1.19) | 1.28 (1.24–1.34) |
| Saturated, 512 clients, transactions/s | 123,827 (122,104–143,076) | 127,793 (126,315–138,454) |
| Its write p99, ms | 15.1 (13.9–15.7) | 15.3 (13.4–15.4) |

The loads take 17 to 27% longer. The likely cause is the [narrower windows](bugs/sudden-pageserver-slowdown-delayed-swap.md), which were not measured alone.
A load's time ends at its commit, and so omits a backlog that 0123a43d allows to be 18 MiB larger. Longer delays were not measured.

# What the fixes of 0.2.1 cost together

This compares 0123a43d with 0c8f96d6, which lacks only the last few fixes, in three alternating runs on an otherwise idle 32-core virtual machine.

```sh
./baton bench comparison.compare baton,retention=1min --rounds 1 --cases stable-saturated,client_count=512,seconds=12,warmup=6 \
  orm,client_count=128,seconds=8,warmup=2
```

| Measure | 0123a43d | 0c8f96d6 |
| --- | --- | --- |
| Saturated, 512 clients, transactions/s | 145,806 (138,939–152,182) | 143,358 (136,913–147,678) |
| Its write p99, ms | 14.2 (12.8–14.4) | 13.5 (13.4–14.5) |
| Its read p50, ms | 2.00 (1.96–2.21) | 2.14 (2.07–2.27) |
| ORM, 128 clients, transactions/s | 8,612 (8,484–9,394) | 8,568 (8,319–8,714) |

All ranges overlap. Bulk loads, cold reads, three zones and failures were not measured again.
