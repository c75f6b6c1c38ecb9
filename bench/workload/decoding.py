"""Measures the lag of a logical slot under the parcel workload, and the slot's effect on write latency.

Runs without and with a consumer alternate on a temporary cluster. Each prints one JSON object.
"""

import argparse
import concurrent.futures
import contextlib
import json
import time
from pathlib import Path
from typing import Any

from bench.support.cluster import (
    POSTGRES_DIRECTORY,
    load_parcels,
    make_parser,
    run_parcel_workload,
    run_psql,
    start_cluster,
)
from bench.support.commands import run_server, wait_until

SELECT_LAG = "SELECT (pg_current_wal_lsn() - sent_lsn) / 1e6 FROM pg_stat_replication WHERE sent_lsn NOTNULL"


def measure_run(url: str, arguments: argparse.Namespace, consumer_log_path: Path | None) -> Any:
    flags = [f"--{name}={getattr(arguments, name)}" for name in ("parcels", "rate", "seconds", "clients")]
    lags_mb = []
    with contextlib.ExitStack() as stack:
        if consumer_log_path:
            run_psql(url, "-c", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
            drop_slot = "SELECT 1, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"
            stack.callback(wait_until, lambda: run_psql(url, "-c", drop_slot), "the slot's deletion")
            options = ["--start", "-Sfeed", "-oproto_version=1", "-opublication_names=feed", "-F1", "-f/dev/null"]
            stack.enter_context(
                run_server(consumer_log_path, POSTGRES_DIRECTORY / "pg_recvlogical", "-d", url, *options)
            )
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        workload = pool.submit(run_parcel_workload, url, *flags, f"--read-weight={arguments.read_weight}")
        while not workload.done():
            lags_mb += [round(float(lag), 1) for lag in run_psql(url, "-c", SELECT_LAG).split()]
            time.sleep(1)
        if consumer_log_path and consumer_log_path.read_text():
            raise RuntimeError(f"pg_recvlogical failed: {consumer_log_path.read_text()}")
    return {"has_consumer": bool(consumer_log_path), "max_lag_mb": max(lags_mb, default=None), **workload.result()}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=15_000, help="transactions/s; 15,000 writes are 40 MB of WAL")
    parser.add_argument("--read-weight", type=int, default=0, help="reads per write")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for has_consumer in [False, True] * arguments.rounds:
        with start_cluster(arguments) as cluster:
            cluster.create_tenant(["wal_level=logical", *arguments.set])
            url = cluster.get_url("--admin")
            load_parcels(url, arguments.parcels)
            run_psql(url, "-c", "CREATE PUBLICATION feed FOR ALL TABLES")
            log_path = cluster.directory / "logs/consumer.log" if has_consumer else None
            print(json.dumps(measure_run(url, arguments, log_path)), flush=True)


if __name__ == "__main__":
    main()
