"""Measures a small tenant's write p99 beside bulk loads, CPU-bound queries, scans and a keeper's rebuild, as root.

The tenant writes at a fixed rate while quiet and disturbed phases alternate, so that a drift of the machines affects
both alike. A disturbed phase includes the start of its disturbance. The history checker records the same tenant.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.comparison.systems import Deployment
from bench.fleet.disturbances import DISTURBANCES, Disturbance
from bench.fleet.neighbor_cluster import NeighborCluster
from bench.support.commands import DEFAULT_INSTALLATION, REPOSITORY, run_sql
from bench.support.history import check_history, record_disturbance, record_history
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.machines import ZONE_COUNT, Machines
from bench.support.pgbench import run_background_load
from bench.support.statistics import read_machine_counters, summarize_latencies

SCHEMA = """CREATE TABLE account (id int PRIMARY KEY, event_count int);
    INSERT INTO account SELECT generate_series(1, 10000), 0;
    CREATE TABLE event (account_id int, note text)"""
WRITE_SCRIPT = """\\set id random_exponential(1, 10000, 5)
    WITH updated AS (UPDATE account SET event_count = event_count + 1 WHERE id = :id RETURNING id)
    INSERT INTO event SELECT id, repeat('x', 200) FROM updated;"""
CLIENT_COUNT = 48


@dataclass
class Phases:
    """The quiet or the disturbed phases of one measurement, on this machine."""

    intervals: list[tuple[float, float]] = field(default_factory=list)
    usage: Counter[str] = field(default_factory=Counter)

    @contextlib.contextmanager
    def record_phase(self, machines: Machines) -> Iterator[None]:
        machines.exchange_values()
        start_time = time.time()
        self.usage.subtract(read_machine_counters())
        yield
        machines.exchange_values()
        self.usage.update(read_machine_counters())
        self.intervals.append((start_time, time.time()))

    def summarize_writes(self, writes: list[tuple[float, float]]) -> dict[str, Any]:
        by_phase = [[ms for start_time, ms in writes if start <= start_time < end] for start, end in self.intervals]
        return {
            **summarize_latencies(ms for latencies_ms in by_phase for ms in latencies_ms),
            "write_count": sum(map(len, by_phase)),
            "phase_p99_ms": [summarize_latencies(latencies_ms).get("p99_ms") for latencies_ms in by_phase],
            "intervals": self.intervals,
        }

    def get_core_counts(self) -> dict[str, float]:
        return {name: round(self.usage[name] / self.usage["wall"], 2) for name in ("busy", "steal")}


def read_writes(log_prefix: Path) -> list[tuple[float, float]]:
    """Returns each write's scheduled start as Unix time, and its latency in milliseconds."""
    paths = log_prefix.parent.glob(f"{log_prefix.name}.*")
    rows = (list(map(int, line.split())) for path in paths for line in path.read_text().splitlines())
    return [(row[4] + (row[5] - row[2]) / 1e6, row[2] / 1000) for row in rows]


def measure_disturbance(
    system: NeighborCluster, url: str, disturbance: Disturbance, log_prefix: Path
) -> dict[str, Any]:
    machines, options = system.machines, system.deployment.options
    quiet, disturbed, size_bytes = Phases(), Phases(), 0
    with disturbance.prepare_system(system, url), contextlib.ExitStack() as loads:
        if machines.is_last_client:
            run_sql(url, "-c", SCHEMA)
            flags = ["--protocol=prepared", f"--rate={options.rate}", "--log", f"--log-prefix={log_prefix}"]
            loads.enter_context(run_background_load(url, WRITE_SCRIPT, CLIENT_COUNT, *flags))
        for _ in range(options.cycles):
            machines.exchange_values()
            time.sleep(options.pause_seconds)
            with quiet.record_phase(machines):
                disturbance.run_quiet_phase(system, options.seconds)
            with contextlib.ExitStack() as cleanup, disturbed.record_phase(machines):
                size_bytes += disturbance.run_disturbed_phase(system, options.seconds, cleanup)
    report: dict[str, Any] = {"cores": machines.exchange_values([quiet.get_core_counts(), disturbed.get_core_counts()])}
    if machines.is_last_client:
        writes = read_writes(log_prefix)
        counts = run_sql(url, "-c", "SELECT sum(event_count) FROM account UNION SELECT count(*) FROM event")
        run_sql(url, "-c", "DROP TABLE account, event")
        report.update(quiet=quiet.summarize_writes(writes), disturbed=disturbed.summarize_writes(writes))
        report.update(mb_per_s=size_bytes / disturbed.usage["wall"] / 1e6, is_correct=counts == str(len(writes)))
    return dict(machines.exchange_values(report)[machines.client_hosts[-1]])


def format_report(label: str, report: dict[str, Any]) -> str:
    quiet, disturbed = report["quiet"], report["disturbed"]
    # A stall in one quiet phase must not lower the ratio. One in a disturbed phase counts.
    quiet_p99_ms = statistics.median(quiet["phase_p99_ms"])
    return (
        f"{label}: p99 {disturbed['p99_ms'] / quiet_p99_ms:.2f} times, {quiet_p99_ms:.1f} to "
        f"{disturbed['p99_ms']:.1f} ms; p50 {quiet['p50_ms']:.1f} to {disturbed['p50_ms']:.1f} ms; "
        f"{report['mb_per_s']:.0f} MB/s{'' if report['is_correct'] else '; WRONG ROW COUNT'}"
    )


def measure_system(machines: Machines, text: str, round_index: int, options: argparse.Namespace) -> bool:
    """Starts a new cluster and runs every disturbance. Returns whether all results were correct."""
    name, *assignments = text.split(",")
    is_correct = True
    with tempfile.TemporaryDirectory(prefix="baton-neighbor-") as directory, contextlib.ExitStack() as cleanup:
        os.chmod(directory, 0o755)
        os.sync()
        machines.exchange_values()
        settings = dict(assignment.split("=", 1) for assignment in assignments)
        system = NeighborCluster(Deployment(machines, Path(directory), options, cleanup), settings)
        url, history_directory, start_time = system.start_system(), Path(directory, "history"), time.monotonic()
        with record_history(url, history_directory, 200) if machines.is_first_client else contextlib.nullcontext():
            for disturbance_name in options.disturbances:
                label = f"{name}-{round_index + 1}-{disturbance_name}"
                log_prefix = options.output / f"{label}-writes"
                report = measure_disturbance(system, url, DISTURBANCES[disturbance_name], log_prefix)
                (options.output / f"{label}.json").write_text(json.dumps(report))
                print(format_report(label, report), flush=True)
                is_correct &= report["is_correct"]
            if machines.is_first_client:
                record_disturbance(history_directory, "neighbors", start_time)
        if machines.is_first_client:
            is_correct &= check_history(history_directory)
        is_correct = all(machines.exchange_values(is_correct).values())
    return is_correct


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["baton"], help="NAME[,KEY=VALUE...], as in comparison.compare")
    parser.add_argument("--disturbances", nargs="+", choices=DISTURBANCES, default=list(DISTURBANCES))
    parser.add_argument(
        "--hosts",
        nargs="+",
        help="the agent's machine, each zone's storage machine, the blob service's, and the clients'. "
        "Run the same command on all six, on a private network",
    )
    parser.add_argument("--own-host", help="which of --hosts this machine is")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cycles", type=int, default=3, help="pairs of a quiet and a disturbed phase")
    parser.add_argument("--seconds", type=float, default=7, help="of each phase, except around a rebuild")
    parser.add_argument("--pause-seconds", type=float, default=10, help="for a disturbance's effects to end")
    parser.add_argument("--rate", type=int, default=500, help="the small tenant's writes/s")
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 1,000 ports")
    parser.add_argument("--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton and postgres/")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/neighbors", help="a new directory")
    options = parser.parse_args()
    if options.hosts and (len(options.hosts) not in (1, 3 + ZONE_COUNT) or options.own_host not in options.hosts):
        parser.error("--hosts needs one or six machines, and --own-host must be among them")
    if options.output.exists():
        parser.error(f"--output={options.output} already exists")
    return options


def main() -> int:
    options = parse_arguments()
    if not options.hosts:
        restart_in_network_namespace("--hosts", NAMESPACE_HOST, "--own-host", NAMESPACE_HOST)
    os.environ["PATH"] = f"{options.installation.resolve()}/postgres/bin:{os.environ['PATH']}"
    options.output.mkdir(parents=True)
    machines = Machines(options.hosts, options.own_host, options.base_port + 999)
    runs = [(text, round_index) for round_index in range(options.rounds) for text in options.systems]
    return 0 if all([measure_system(machines, text, round_index, options) for text, round_index in runs]) else 1


if __name__ == "__main__":
    sys.exit(main())
