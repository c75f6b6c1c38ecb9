"""The measured workloads."""

import argparse
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from bench.comparison.timeline import record_timeline
from bench.support.commands import REPOSITORY, run_sql
from bench.support.machines import Machines
from bench.support.pgbench import Load, LoadResult, run_load
from bench.support.statistics import Counters, measure_machine_usage, summarize_latencies, wait_until_machine_is_idle
from bench.support.sysbench import create_sysbench_tables, run_sysbench_load

SQL_DIRECTORY = Path(__file__).resolve().parent / "sql"
WORKLOAD_DIRECTORY = REPOSITORY / "bench/workload"
PARCEL_SCRIPTS = {
    "write": f"{WORKLOAD_DIRECTORY}/scan_parcel.sql@1",
    "read": f"{WORKLOAD_DIRECTORY}/track_parcel.sql@4",
}
# Zero if the two tables disagree.
SCAN_COUNT_QUERY = "SELECT count(*) * (count(*) = (SELECT sum(scan_count) FROM parcel))::int FROM scan_event"
# Zero unless the balances add up to zero.
TRANSFER_COUNT_QUERY = "SELECT count(*) * (0 = (SELECT sum(balance) FROM account))::int FROM transfer"
STABLE_PARCEL_SCRIPTS = {**PARCEL_SCRIPTS, "read": f"{SQL_DIRECTORY}/track_parcel_stable.sql@4"}
ORDER_ENTRY_SCRIPT_NAMES = {
    "write": "new_order.sql@45",
    "payment": "payment.sql@43",
    "read": "order_status.sql@4",
    "delivery": "delivery.sql@4",
    "stock_level": "stock_level.sql@4",
}
PEAK_RATE = 75_000


@dataclass
class Case:
    """Each transaction of the kind "write" adds 1 to the result of `count_query`."""

    load: Load
    count_query: str = "SELECT 0"
    # Another connection repeats these during the run.
    background_statements: tuple[str, ...] = ()
    generate_load: Callable[[str, Load, int, int], LoadResult] = run_load


def make_load(script_name: str, client_count: int, kind: str = "write", *pgbench_options: str) -> Load:
    return Load({kind: str(SQL_DIRECTORY / script_name)}, client_count, pgbench_options=pgbench_options)


def make_order_entry_case(warehouse_count: int) -> Case:
    scripts = {kind: f"{SQL_DIRECTORY}/order_entry/{name}" for kind, name in ORDER_ENTRY_SCRIPT_NAMES.items()}
    load = Load(scripts, 128, pgbench_options=(f"-Dwarehouse_count={warehouse_count}",))
    return Case(load, "SELECT count_consistent_orders()")


CASES = {
    "half-peak": Case(Load(PARCEL_SCRIPTS, 128, PEAK_RATE / 2), SCAN_COUNT_QUERY),
    "peak": Case(Load(PARCEL_SCRIPTS, 128, PEAK_RATE), SCAN_COUNT_QUERY),
    "saturated": Case(Load(PARCEL_SCRIPTS, 128), SCAN_COUNT_QUERY),
    "stable-peak": Case(Load(STABLE_PARCEL_SCRIPTS, 128, PEAK_RATE), SCAN_COUNT_QUERY),
    "stable-saturated": Case(Load(STABLE_PARCEL_SCRIPTS, 128), SCAN_COUNT_QUERY),
    "maintenance": Case(
        Load(PARCEL_SCRIPTS, 128, PEAK_RATE / 2),
        SCAN_COUNT_QUERY,
        ("REINDEX INDEX CONCURRENTLY parcel_pkey", "VACUUM (ANALYZE) parcel"),
    ),
    "bulk-load": Case(
        Load(PARCEL_SCRIPTS, 128, PEAK_RATE / 2),
        SCAN_COUNT_QUERY,
        (
            "DROP TABLE IF EXISTS bulk; CREATE TABLE bulk AS SELECT id, address FROM parcel",
            'CREATE INDEX ON bulk (address COLLATE "C")',
        ),
    ),
    "one-connection": Case(Load({"write": PARCEL_SCRIPTS["write"]}, 1), SCAN_COUNT_QUERY),
    "connect": Case(make_load("select_constant.sql", 1, "read", "--connect")),
    "large-result": Case(make_load("select_parcels.sql", 4, "read")),
    "transfer": Case(make_load("transfer.sql", 128), TRANSFER_COUNT_QUERY),
    "orm": Case(make_load("orm_transfer.sql", 128, "write", "-Mextended"), TRANSFER_COUNT_QUERY),
    "order-entry": make_order_entry_case(warehouse_count=64),
    "order-entry-contended": make_order_entry_case(warehouse_count=4),
    "hot-row": Case(make_load("increment_counter.sql", 32), "SELECT value FROM counter"),
    "job-queue": Case(make_load("process_job.sql", 32), "SELECT count(*) FROM finished_job"),
    "wide-json": Case(make_load("revise_document.sql", 32), "SELECT sum((body -> 'revision')::int) FROM document"),
    "sysbench": Case(Load({"write": "oltp_read_write"}, 64), generate_load=run_sysbench_load),
}
# `--cases transactions` selects these.
TRANSACTION_CASES = [
    f"{name},client_count={client_count}"
    for name in ("transfer", "orm", "sysbench", "order-entry", "order-entry-contended")
    for client_count in (16, 128)
]


@dataclass
class Measurement:
    system: str
    case: str
    # Every client finished without an error, and the stored rows equal the acknowledged writes.
    is_correct: bool
    per_second: float
    # For each zone: by kind of transaction, then by the keys of QUANTILES.
    latencies: list[dict[str, dict[str, float]]]
    # The first zone's write p99 in each interval.
    interval_p99_ms: list[float]
    primary_usage: Counters
    # With --timeline: a line for each interval.
    timeline: list[str] = field(default_factory=list)


def parse_case(text: str, options: argparse.Namespace) -> tuple[Case, argparse.Namespace]:
    """Parses NAME[,client_count=N][,rate=N][,seconds=N][,warmup=N]. The last two override `options`."""
    name, *assignments = text.split(",")
    changes: dict[str, Any] = {key: int(value) for key, value in (item.split("=") for item in assignments)}
    durations = {key: changes.pop(key) for key in ("seconds", "warmup") if key in changes}
    case = replace(CASES[name], load=replace(CASES[name].load, **changes))
    return case, argparse.Namespace(**{**vars(options), **durations})


def load_data(url: str, parcel_count: int, case_names: list[str]) -> None:
    variables = ["-v", f"parcel_count={parcel_count}", "-v", f"seed={random.random()}"]
    run_sql(url, *variables, "-f", WORKLOAD_DIRECTORY / "schema.sql", "-f", SQL_DIRECTORY / "schema.sql")
    if any(name.startswith("sysbench") for name in case_names):
        create_sysbench_tables(url)
    if any(name.startswith("order-entry") for name in case_names):
        run_sql(url, "-f", SQL_DIRECTORY / "order_entry/schema.sql")


def run_zone_load(machines: Machines, url: str, case: Case, options: argparse.Namespace) -> dict[str, Any] | None:
    """Runs this machine's share of the clients, if it has any."""
    zone_count = len(machines.client_hosts)
    zone_index = machines.client_hosts.index(machines.own_host) if machines.is_client else case.load.client_count
    if not (client_count := len(range(zone_index, case.load.client_count, zone_count))):
        return None
    pgbench_options = (*case.load.pgbench_options, f"-Dparcel_count={options.parcels}")
    load = Load(
        case.load.scripts, client_count, case.load.rate * client_count / case.load.client_count, pgbench_options
    )
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(case.generate_load, url, load, options.warmup, options.seconds)
        for statement in itertools.cycle(case.background_statements if machines.is_first_client else ()):
            if future.done():
                break
            run_sql(url, "-c", statement)
    result = future.result()

    def summarize_seconds(kind: str, start: int, count: int) -> dict[str, float]:
        by_second = result.latencies_ms.get(kind, {})
        return summarize_latencies(
            value for second in range(start, start + count) for value in by_second.get(second, ())
        )

    return {
        "is_complete": result.is_complete,
        "write_count": result.transaction_counts["write"],
        "measured_count": sum(len(values) for kind in result.latencies_ms.values() for values in kind.values()),
        "latencies": {kind: summarize_seconds(kind, 0, options.seconds) for kind in load.scripts},
        "interval_p99_ms": [
            summarize_seconds("write", start, options.interval).get("p99_ms", 0)
            for start in range(0, options.seconds, options.interval)
        ],
    }


def measure_case(
    machines: Machines, url: str, system_name: str, case_name: str, options: argparse.Namespace
) -> Measurement:
    case, options = parse_case(case_name, options)

    def count_stored_writes() -> int:
        count = int(run_sql(url, "-c", case.count_query)) if machines.is_first_client else 0
        return int(sum(machines.exchange_values(count).values()))

    start_count = count_stored_writes()
    wait_until_machine_is_idle()
    machines.exchange_values()
    with ThreadPoolExecutor(2) as pool:
        future = pool.submit(run_zone_load, machines, url, case, options)
        timeline = None
        if options.timeline and machines.is_first_client:
            timeline = pool.submit(record_timeline, url, options.warmup, options.seconds, options.interval)
        time.sleep(options.warmup)
        usage = measure_machine_usage(options.seconds)
    reports = machines.exchange_values({"usage": usage, "load": future.result()})
    zones = [reports[host]["load"] for host in machines.client_hosts if reports[host]["load"]]
    is_stored = count_stored_writes() - start_count == sum(zone["write_count"] for zone in zones)
    return Measurement(
        system_name,
        case_name,
        is_correct=is_stored and all(zone["is_complete"] for zone in zones),
        per_second=sum(zone["measured_count"] for zone in zones) / options.seconds,
        latencies=[zone["latencies"] for zone in zones],
        interval_p99_ms=zones[0]["interval_p99_ms"],
        primary_usage=reports[machines.primary_host]["usage"],
        timeline=timeline.result() if timeline else [],
    )
