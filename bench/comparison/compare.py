"""Runs the same workloads on Baton and on replicated PostgreSQL in alternation, in a reference deployment, as root."""

import argparse
import contextlib
import json
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

from bench.comparison.cases import CASES, Measurement, load_data, measure_case
from bench.comparison.connections import measure_connections
from bench.comparison.peer import PeerSystem
from bench.comparison.report import format_component_usage, format_table, render_plot
from bench.comparison.systems import BatonSystem, Deployment
from bench.support.commands import DEFAULT_INSTALLATION, REPOSITORY
from bench.support.history import check_history, record_disturbance, record_history
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.machines import ZONE_COUNT, Machines
from bench.support.memory import limit_server_memory

MAX_OPEN_FILE_COUNT = 16_384
CHECKER_THINK_MS = 200


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "systems",
        nargs="*",
        default=["baton", "peer"],
        help="NAME[,KEY=VALUE...]. A name that starts with peer or ceiling is plain PostgreSQL, and takes "
        "parameters and pool_size=N, which replaces HAProxy with PgBouncer 1.21 or later. Any other name is Baton, "
        "and takes parameters, ROLE.KEY, retention, shards and installation",
    )
    parser.add_argument(
        "--cases",
        nargs="+",
        default=["half-peak", "peak", "saturated", "saturated,client_count=512", "saturated,client_count=1400"],
        help=f"NAME[,client_count=N][,rate=N][,seconds=N][,warmup=N], where NAME is one of {', '.join(CASES)}",
    )
    parser.add_argument(
        "--hosts",
        nargs="+",
        help="for three zones: the primary's machine in zone 1, each zone's storage machine, and each zone's client "
        "machine. Run the same command on all seven, on a private network",
    )
    parser.add_argument("--own-host", help="which of --hosts this machine is")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20, help="measured seconds per run")
    parser.add_argument("--warmup", type=int, default=8, help="further seconds at the start of each run")
    parser.add_argument("--interval", type=int, default=60, help="a longer run also reports write p99 per interval")
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument(
        "--memory-mb",
        type=int,
        help="limits each system's primary, its page cache included. Half is the default for shared_buffers",
    )
    parser.add_argument("--connections", type=int, help="instead of the cases, opens this many on one machine")
    parser.add_argument("--check-history", action="store_true", help="runs the history checker's clients on Baton")
    parser.add_argument("--peer-wal-mb", type=int, default=8192, help="preallocated WAL of each of the peer's servers")
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 1,001 ports")
    parser.add_argument("--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton and postgres/")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/comparison", help="for results and logs")
    options = parser.parse_args()
    if options.hosts and (len(options.hosts) not in (1, 1 + 2 * ZONE_COUNT) or options.own_host not in options.hosts):
        parser.error("--hosts needs one or seven machines, and --own-host must be among them")
    if options.connections and len(options.hosts or ()) > 1:
        parser.error("--connections needs one machine")
    if unknown_cases := [text for text in options.cases if text.split(",")[0] not in CASES]:
        parser.error(f"unknown cases: {unknown_cases}")
    return options


def measure_system(machines: Machines, text: str, options: argparse.Namespace) -> list[Measurement]:
    """Starts the system with new data, runs every case and removes the system."""
    name, *assignments = text.split(",")
    settings = dict(assignment.split("=", 1) for assignment in assignments)
    measurements = []
    with tempfile.TemporaryDirectory(prefix="baton-compare-") as directory, contextlib.ExitStack() as cleanup:
        os.chmod(directory, 0o755)
        deployment = Deployment(machines, Path(directory), options, cleanup)
        machines.exchange_values()
        is_peer = name.startswith(("peer", "ceiling"))
        if options.memory_mb and is_peer:
            settings.setdefault("shared_buffers", f"{options.memory_mb // 2}MB")
        elif options.memory_mb:
            settings["memory"] = f"{options.memory_mb}MB"
        system: PeerSystem | BatonSystem = (
            PeerSystem(deployment, settings, is_ceiling=name.startswith("ceiling"))
            if is_peer
            else BatonSystem(deployment, settings)
        )
        url = system.start_system()
        if options.memory_mb and machines.is_primary:
            cleanup.enter_context(limit_server_memory(system.get_postmaster_id(), options.memory_mb * 2**20))
        if options.connections:
            print(json.dumps({"system": name, **measure_connections(url, options.connections)}), flush=True)
            return []
        if machines.is_first_client:
            load_data(url, options.parcels, options.cases)
        has_history = options.check_history and machines.is_first_client and not is_peer
        history_directory = options.output / f"history-{Path(directory).name}"
        with record_history(url, history_directory, CHECKER_THINK_MS) if has_history else contextlib.nullcontext():
            start_time = time.monotonic()
            for case_name in options.cases:
                measurements.append(measure_case(deployment, url, name, case_name))
                print(format_table(measurements[-1:]).split("\n", 2)[2], file=sys.stderr)
                print(format_component_usage(measurements[-1]), file=sys.stderr, flush=True)
            if has_history:
                record_disturbance(history_directory, "load", start_time)
        is_history_valid = all(machines.exchange_values(not has_history or check_history(history_directory)).values())
    for measurement in measurements:
        measurement.is_correct &= is_history_valid
    return measurements


def main() -> int:
    options = parse_arguments()
    if not options.hosts:
        restart_in_network_namespace("--hosts", NAMESPACE_HOST, "--own-host", NAMESPACE_HOST)
    os.environ["PATH"] = f"{options.installation.resolve()}/postgres/bin:{os.environ['PATH']}:/usr/sbin"
    resource.setrlimit(resource.RLIMIT_NOFILE, (MAX_OPEN_FILE_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    options.output.mkdir(parents=True, exist_ok=True)
    machines = Machines(options.hosts, options.own_host, options.base_port + 1000)
    measurements = []
    for round_index in range(options.rounds):
        # Rotation keeps a system from always following the same one.
        for system_index in range(len(options.systems)):
            measurements += measure_system(
                machines, options.systems[(system_index + round_index) % len(options.systems)], options
            )
            (options.output / "runs.json").write_text(json.dumps([vars(measurement) for measurement in measurements]))
    if measurements:
        (options.output / "latency.svg").write_text(render_plot(measurements))
        print(format_table(measurements))
    return 0 if all(measurement.is_correct for measurement in measurements) else 1


if __name__ == "__main__":
    sys.exit(main())
