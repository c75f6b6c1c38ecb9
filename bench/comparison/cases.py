"""The measured workloads."""

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from comparison.systems import WORKLOAD_DIRECTORY, System, run_command, run_sql

SQL_DIRECTORY = Path(__file__).resolve().parent / "sql"
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
# Transactions/s of the parcel workload; 0 is a closed loop.
MAIN_CASE_RATES = {"half-peak": 37_500, "peak": 75_000, "saturated": 0}
MAX_IDLE_WAIT_SECONDS = 5
IDLE_CORE_COUNT = 1.5


@dataclass
class ScriptCase:
    """A closed loop of one pgbench script. Each transaction adds 1 to the result of `count_query`."""

    script_path: Path
    client_count: int
    count_query: str | None
    pgbench_options: tuple[str, ...] = ()


SCRIPT_CASES = {
    "one-connection": ScriptCase(WORKLOAD_DIRECTORY / "scan_parcel.sql", 1, "SELECT count(*) FROM scan_event"),
    "connect": ScriptCase(SQL_DIRECTORY / "select_constant.sql", 1, None, ("--connect",)),
    "transfer": ScriptCase(SQL_DIRECTORY / "transfer.sql", 128, "SELECT count(*) FROM transfer"),
    "hot-row": ScriptCase(SQL_DIRECTORY / "increment_counter.sql", 32, "SELECT value FROM counter"),
    "job-queue": ScriptCase(SQL_DIRECTORY / "process_job.sql", 32, "SELECT count(*) FROM finished_job"),
    "wide-json": ScriptCase(
        SQL_DIRECTORY / "revise_document.sql", 32, "SELECT sum((body -> 'revision')::int) FROM document"
    ),
}
# Half the peak, while another connection repeats MAINTENANCE_COMMANDS.
MAINTENANCE_CASE = "maintenance"
MAINTENANCE_COMMANDS = ["REINDEX INDEX CONCURRENTLY parcel_pkey", "VACUUM (ANALYZE) parcel"]
CASE_NAMES = [*MAIN_CASE_RATES, *SCRIPT_CASES, MAINTENANCE_CASE]


@dataclass
class Measurement:
    system: str
    case: str
    is_correct: bool
    per_second: float
    # By "write" and "read", then by the keys of QUANTILES.
    latencies: dict[str, dict[str, float]]
    # The share of the machine's CPU time that its hypervisor withheld.
    steal_percent: float = 0


def read_cpu_ticks() -> dict[str, int]:
    with open("/proc/stat") as statistics:
        ticks = [int(field) for field in statistics.readline().split()[1:9]]
    return {"total": sum(ticks), "idle": ticks[3], "steal": ticks[7]}


def get_cpu_share(name: str, start_ticks: dict[str, int]) -> float:
    ticks = read_cpu_ticks()
    return (ticks[name] - start_ticks[name]) / max(ticks["total"] - start_ticks["total"], 1)


def wait_until_machine_is_idle() -> None:
    """Keeps the previous system's background work out of the next run."""
    os.sync()
    deadline = time.monotonic() + MAX_IDLE_WAIT_SECONDS
    while time.monotonic() < deadline:
        start_ticks = read_cpu_ticks()
        time.sleep(0.2)
        if (1 - get_cpu_share("idle", start_ticks)) * (os.cpu_count() or 1) < IDLE_CORE_COUNT:
            return


def load_data(system: System, options: argparse.Namespace) -> None:
    variables = ["-v", f"parcel_count={options.parcels}", "-v", f"seed={random.random()}"]
    run_sql(system.url, *variables, "-f", WORKLOAD_DIRECTORY / "schema.sql", "-f", SQL_DIRECTORY / "schema.sql")


def run_main_case(system: System, case_name: str, options: argparse.Namespace) -> Measurement:
    arguments = {
        "rate": MAIN_CASE_RATES[case_name],
        "seconds": options.seconds,
        "warmup": options.warmup,
        "parcels": options.parcels,
    }
    command = [sys.executable, str(WORKLOAD_DIRECTORY / "run"), system.url]
    command += [f"--{name}={value}" for name, value in arguments.items()]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1])
    latencies = {kind: {name: report[kind].get(name, 0) for name in QUANTILES} for kind in ("write", "read")}
    per_second = report["write"]["per_s"] + report["read"]["per_s"]
    return Measurement(system.name, case_name, report["correct"], per_second, latencies)


def run_script_case(system: System, case_name: str, options: argparse.Namespace) -> Measurement:
    case = SCRIPT_CASES[case_name]

    def get_count() -> int:
        return int(run_sql(system.url, "-c", case.count_query)) if case.count_query else 0

    start_count = get_count()
    warmup_end = time.time() + options.warmup
    with tempfile.TemporaryDirectory() as log_directory:
        run_command(
            *["pgbench", "-n", "-M", "prepared", "-l", f"--log-prefix={log_directory}/log", f"-f{case.script_path}"],
            *[f"-c{case.client_count}", f"-j{min(case.client_count, 8)}", f"-T{options.warmup + options.seconds}"],
            *[f"-Dparcel_count={options.parcels}", *case.pgbench_options, system.url],
        )
        rows = [line.split() for path in Path(log_directory).iterdir() for line in path.read_text().splitlines()]
    is_correct = case.count_query is None or get_count() - start_count == len(rows)
    latencies = sorted(int(row[2]) / 1000 for row in rows if int(row[4]) + int(row[5]) / 1e6 >= warmup_end)
    summary = {name: latencies[round(quantile * (len(latencies) - 1))] for name, quantile in QUANTILES.items()}
    return Measurement(system.name, case_name, is_correct, len(latencies) / options.seconds, {"write": summary})


def run_maintenance_case(system: System, options: argparse.Namespace) -> Measurement:
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(run_main_case, system, "half-peak", options)
        for command in itertools.takewhile(lambda _: not result.done(), itertools.cycle(MAINTENANCE_COMMANDS)):
            run_sql(system.url, "-c", command)
    return replace(result.result(), case=MAINTENANCE_CASE)


def measure_case(system: System, case_name: str, options: argparse.Namespace) -> Measurement:
    wait_until_machine_is_idle()
    start_ticks = read_cpu_ticks()
    if case_name == MAINTENANCE_CASE:
        measurement = run_maintenance_case(system, options)
    else:
        measurement = (run_main_case if case_name in MAIN_CASE_RATES else run_script_case)(system, case_name, options)
    measurement.steal_percent = round(100 * get_cpu_share("steal", start_ticks), 1)
    return measurement
