# The baseline

Commit `e9d5a5b`, tagged `baseline`, is the first that passes `tests/integration/swaps/test_main_job.py`: the parcel
workload and pgbench with a full and a tenth-size cache, a killed compute, a frozen compute, wiped storage
nodes, two keepers down, and a restart of the cluster. All speed work is measured against it.

## Figures

One 32-core AMD EPYC virtual machine with one disk ran the whole default cluster and the clients, with
`PGSSLMODE=disable`. Each of three runs used a new cluster and a new seed:

```sh
url=$(./baton up)
bench/workload/run "$url" --load --rate 0 --read-weight 1 --seconds 5
bench/workload/run "$url" --rate 37500 --seconds 12
bench/workload/run "$url" --seconds 12
bench/workload/run "$url" --rate 0 --seconds 10
```

| Measure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Seconds that the virtual CPUs waited for the host | 158 | 7 | 89 |
| Half the peak: write p50 / p99, ms | 3.6 / 12.4 | 1.9 / 5.2 | 3.2 / 9.3 |
| Half the peak: read p50 / p99, ms | 1.3 / 7.8 | 0.65 / 2.1 | 1.2 / 4.8 |
| The peak: writes/s achieved | 12,388 | 15,528 | 12,389 |
| The peak: write p99, ms | 3,157 | 504 | 3,361 |
| Saturated, transactions/s | 56,900 | 72,600 | 66,500 |
| Saturated with one read per write, transactions/s | 29,400 | 49,800 | 37,200 |

Every run was correct. **The baseline does not hold the peak:** even the best run spent its time draining a
backlog. The host's contention explains most of the spread between runs.

Of about 1,350 CPU seconds per run, the proxy used 172 to 198, each keeper 28 to 43, the two page servers
39 to 61 together, the proposer 26 to 30, the blob service 9 to 28 and etcd 10. Backends and pgbench used the rest.
