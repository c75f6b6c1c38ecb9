"""Runs the parcel workload (1 write : 4 reads) on any PostgreSQL 17 URL and verifies the result.

The last output line is a JSON object. With --rate, latency counts from the scheduled start.
"""

import argparse
import json
import random
import sys

from bench.comparison.cases import PARCEL_SCRIPTS, WORKLOAD_DIRECTORY
from bench.support.commands import run_sql
from bench.support.pgbench import Load, run_load
from bench.support.statistics import summarize_latencies


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--load", action="store_true", help="recreate the tables first")
    parser.add_argument("--parcels", type=int, default=5_000_000)
    parser.add_argument("--rate", type=int, default=75_000, help="transactions/s; 0 runs closed-loop")
    parser.add_argument("--read-weight", type=int, default=4, help="reads per write")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--warmup", type=int, default=5, help="leading seconds excluded from the report")
    parser.add_argument("--clients", type=int, default=128)
    return parser.parse_args()


def get_counters(url: str) -> list[int]:
    query = (
        "SELECT (SELECT count(*) FROM scan_event), (SELECT sum(scan_count) FROM parcel),"
        " pg_current_wal_insert_lsn() - '0/0'"
    )
    return [int(value) for value in run_sql(url, "-c", query).split("|")]


def main() -> int:
    options = parse_arguments()
    if options.load:
        variables = ["-v", f"parcel_count={options.parcels}", "-v", f"seed={random.random()}"]
        run_sql(options.url, *variables, "-f", str(WORKLOAD_DIRECTORY / "schema.sql"))
    events_before, _, lsn_before = get_counters(options.url)
    scripts = {**PARCEL_SCRIPTS, "read": f"{WORKLOAD_DIRECTORY}/track_parcel.sql@{options.read_weight}"}
    load = Load(scripts, options.clients, options.rate, (f"-Dparcel_count={options.parcels}",))
    result = run_load(options.url, load, options.warmup, options.seconds)
    events_after, scan_total, lsn_after = get_counters(options.url)
    write_count = result.transaction_counts["write"]
    is_correct = result.is_complete and events_after == scan_total and 0 < write_count == events_after - events_before
    wal_mb_per_s = round((lsn_after - lsn_before) / (options.warmup + options.seconds) / 1e6, 1)
    report: dict[str, object] = {"correct": is_correct, "wal_mb_per_s": wal_mb_per_s}
    for kind, latencies_by_second in result.latencies_ms.items():
        latencies = [latency for values in latencies_by_second.values() for latency in values]
        report[kind] = {"per_s": round(len(latencies) / options.seconds), **summarize_latencies(latencies)}
    print(json.dumps(report))
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
