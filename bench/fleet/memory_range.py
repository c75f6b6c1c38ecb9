"""Compares memory ranges with sizes for the peak, over a compressed day of tenants with Zipf sizes and loads.

Each tenant's rate and working set swing tenfold. A transaction reads 50 rows and updates one.
"""

import argparse
import json
import math
import os
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from bench.support.cluster import LocalCluster, make_parser, measure_resident_mb, run_psql, start_cluster
from bench.support.statistics import summarize_latencies

# A row fills its page, which gives a large working set with little WAL.
ROWS_PER_MB = 128
SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, version int, payload text) WITH (fillfactor = 10);
            INSERT INTO item SELECT id, 0, repeat('x', 420) FROM generate_series(0, {} - 1) id; ANALYZE item"""
READ_COUNT = 50
TRANSACTION = f"""
    WITH updated AS (UPDATE item SET version = version + 1 WHERE id = %s)
    SELECT count((SELECT version FROM item WHERE id = key))
    FROM (SELECT floor(random() * %s)::int AS key FROM generate_series(1, {READ_COUNT})) keys"""
CATALOG_MB = 8
MIN_BUFFERS_MB = 16


@dataclass
class Tenant:
    name: str
    url: str
    size_mb: int
    peak_rate: float
    update_count: int = 0


def create_tenant(cluster: LocalCluster, options: argparse.Namespace, rank: int) -> Tenant:
    share = 1 / rank / sum(1 / other_rank for other_rank in range(1, options.tenants + 1))
    name, size_mb = f"tenant_{rank}", math.ceil(share * options.total_mb)
    cluster.run("tenant", "create", name, "--suspend-after=0", "--set=shared_buffers=128MB")
    url = cluster.run("tenant", "url", name)
    run_psql(url, "-c", SCHEMA.format(size_mb * ROWS_PER_MB))
    return Tenant(name, url, size_mb, share * options.peak_rate)


def set_size(cluster: LocalCluster, options: argparse.Namespace, tenant: Tenant, mode: str) -> None:
    buffers_mb = max(MIN_BUFFERS_MB, tenant.size_mb + CATALOG_MB)
    flags = {
        "fixed": ["--memory=0", f"shared_buffers={buffers_mb}MB"],
        "range": [f"--memory={2 * MIN_BUFFERS_MB}MB..{max(512, 2 * buffers_mb)}MB"],
    }
    cluster.run("tenant", "set", tenant.name, *flags[mode], f"baton.working_set_window={options.window_seconds}")


def run_day(tenant: Tenant, start_time: float, day_seconds: float) -> list[float]:
    """Returns the latencies from each transaction's scheduled time. The half day before `start_time` is a warm-up."""
    latencies_ms, scheduled_time = [], start_time - day_seconds / 2
    with psycopg.connect(tenant.url, autocommit=True) as connection:
        while scheduled_time < start_time + day_seconds:
            time.sleep(max(0, scheduled_time - time.monotonic()))
            level = 0.55 + 0.45 * math.cos(2 * math.pi * ((scheduled_time - start_time) / day_seconds + 0.25))
            row_count = int(level * tenant.size_mb * ROWS_PER_MB)
            if connection.execute(TRANSACTION, (random.randrange(row_count), row_count)).fetchone() != (READ_COUNT,):
                raise RuntimeError(f"{tenant.name} lacks a row")
            tenant.update_count += 1
            if scheduled_time >= start_time:
                latencies_ms.append((time.monotonic() - scheduled_time) * 1000)
            else:
                scheduled_time = time.monotonic()
            scheduled_time += random.expovariate(level * tenant.peak_rate)
        if connection.execute("SELECT sum(version) FROM item").fetchone() != (tenant.update_count,):
            raise RuntimeError(f"{tenant.name} does not have its {tenant.update_count} updates")
    return latencies_ms


def read_accounted_mb_seconds(cluster: LocalCluster) -> float:
    rows = json.loads(cluster.run("usage", "--json"))
    return float(sum(row["memory_gib_hours"] for row in rows if row["tenant"] != "main")) * 1024 * 3600


def measure_day(cluster: LocalCluster, tenants: list[Tenant], day_seconds: float) -> dict[str, float]:
    records = [record for record in cluster.get_status()["tenants"] if record["name"] != "main"]
    pids = {record["primary"]["pid"] for record in records}
    start_time, sample_count, resident_mb = time.monotonic() + day_seconds / 2, 8, []
    # In this process, the sampling would hold the interpreter lock and delay the clients.
    with ProcessPoolExecutor(1) as sampler, ThreadPoolExecutor(len(tenants)) as pool:
        sampler.submit(os.nice, 19).result()
        results = pool.map(lambda tenant: run_day(tenant, start_time, day_seconds), tenants)
        time.sleep(start_time - time.monotonic())
        initial_mb_seconds = read_accounted_mb_seconds(cluster)
        for index in range(1, sample_count + 1):
            resident_mb.append(sampler.submit(measure_resident_mb, pids).result())
            time.sleep(max(0, start_time + day_seconds * index / sample_count - time.monotonic()))
        accounted_mb = (read_accounted_mb_seconds(cluster) - initial_mb_seconds) / day_seconds
        latencies = summarize_latencies(latency for result in results for latency in result)
    return {"resident_mb": statistics.mean(resident_mb), "accounted_mb": accounted_mb, **latencies}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenants", type=int, default=100)
    parser.add_argument("--total-mb", type=int, default=32768, help="the sum of the working sets at the peak")
    parser.add_argument("--peak-rate", type=float, default=2000, help="transactions per second of all tenants")
    parser.add_argument("--day-seconds", type=float, default=1440)
    parser.add_argument("--window-seconds", type=int, default=5, help="baton.working_set_window")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with start_cluster(options) as cluster, ThreadPoolExecutor(4) as pool:
        tenants = list(pool.map(lambda rank: create_tenant(cluster, options, rank), range(1, options.tenants + 1)))
        for mode in ["fixed", "range"] * options.repeats:
            list(pool.map(lambda tenant: set_size(cluster, options, tenant, mode), tenants))
            result = measure_day(cluster, tenants, options.day_seconds)
            print(mode, *(f"{name}={value:.1f}" for name, value in result.items()), flush=True)


if __name__ == "__main__":
    main()
