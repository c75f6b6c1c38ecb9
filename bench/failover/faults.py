"""Injects faults under the parcel workload, on one machine or in three zones, and reports what clients see.

For each fault: the longest time without an acknowledged write, the longest wait of a write, and the time until
write p99 is within twice its normal value again. Waits count from the scheduled start. The run fails if a client
gets an error or loses its connection, or if the stored rows differ from the acknowledged writes.
"""

import argparse
import collections
import contextlib
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

from bench.comparison.systems import BatonSystem, Deployment
from bench.failover.injection import FAULTS, NODE_CRASHES
from bench.failover.recovery import Write, print_report
from bench.support.cluster import (
    PROGRAM_DIRECTORY,
    TENANT,
    WORKLOAD_DIRECTORY,
    LocalCluster,
    load_parcels,
    make_data_directory,
    make_parser,
    run_psql,
    start_cluster,
)
from bench.support.commands import wait_until
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.machines import ZONE_COUNT, Machines


def parse_arguments() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULTS, help="injected in this order")
    parser.set_defaults(host=None)
    parser.add_argument("--parcels", type=int, default=5_000_000)
    parser.add_argument("--rate", type=int, default=75_000, help="transactions/s, a fifth of them writes")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--warmup", type=float, default=20, help="seconds before the first fault")
    parser.add_argument("--seconds", type=float, default=12, help="how long each fault is observed")
    parser.add_argument("--pause", type=float, default=3, help="seconds between a repair and the next fault")
    parser.add_argument("--verbose", action="store_true", help="print each window's p99 in ms")
    parser.add_argument("--rounds", type=int, default=1, help="how often the list of faults is injected")
    parser.add_argument(
        "--hosts",
        nargs=2 + 2 * ZONE_COUNT,
        metavar="HOST",
        help="for three zones: the seven machines of comparison.compare, then the second agent's machine in zone 2. "
        "Run the same command on all eight, each with its own --host",
    )
    options = parser.parse_args()
    if options.hosts and (options.host not in options.hosts or NODE_CRASHES.keys() & options.faults):
        parser.error(f"--hosts must include --host, and excludes the faults {', '.join(NODE_CRASHES)}")
    options.faults *= options.rounds
    return options


@contextlib.contextmanager
def start_zone_nodes(machines: Machines, options: argparse.Namespace) -> Iterator[LocalCluster]:
    with make_data_directory(options) as directory, contextlib.ExitStack() as cleanup:
        zone_options = argparse.Namespace(
            installation=options.baton.parents[1], base_port=options.base_port, output=directory
        )
        settings = dict(option.split("=", 1) for option in options.node_option)
        system = BatonSystem(Deployment(machines, directory, zone_options, cleanup), settings)
        system.distribute_credentials()
        system.start_nodes()
        yield LocalCluster(system.program, system.directory)


def inject_faults(cluster: LocalCluster, machines: Machines, options: argparse.Namespace) -> list[float]:
    """Returns the time of each fault."""
    fault_times = []
    for index, name in enumerate(options.faults):
        time.sleep(options.pause if index else options.warmup)
        wait_until(lambda: cluster.get_tenant()["primary"], "a primary")
        with contextlib.closing(FAULTS[name](cluster, machines)) as steps:
            next(steps)
            machines.exchange_values()
            fault_times.append(time.monotonic())
            next(steps)
            time.sleep(options.seconds)
    return fault_times


@contextlib.contextmanager
def run_clients(url: str, machines: Machines, options: argparse.Namespace) -> Iterator[tuple[list[Write], list[str]]]:
    """Runs this machine's share of the clients. The lists of writes and of errors are filled at the exit."""
    writes: list[Write] = []
    errors: list[str] = []
    process_count = options.processes * len(machines.client_hosts)
    values = (url, WORKLOAD_DIRECTORY, options.parcels, options.rate / process_count, options.clients // process_count)
    command = [str(PROGRAM_DIRECTORY / "parcel_load"), *map(str, values)]
    with tempfile.TemporaryFile("a+") as error_file, contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=error_file, text=True)
            )
            for _ in range(options.processes if machines.is_client else 0)
        ]
        yield writes, errors
        for load in loads:
            print(file=load.stdin, flush=True)
        lines = [line for load in loads for line in load.communicate()[0].splitlines()]
        writes += ((float(first), float(second)) for first, second in map(str.split, lines))
        error_file.seek(0)
        errors += error_file.read().splitlines()
        errors += (f"parcel_load exited with status {load.returncode}" for load in loads if load.returncode)


def print_swap_steps(cluster: LocalCluster) -> None:
    """Covers the agents on this machine."""
    log = "".join(path.read_text(errors="replace") for path in cluster.directory.parent.rglob("agent*.log"))
    for _, term, steps in sorted(re.findall(r"^(.{23}).* storage .*(term \d+) is ready.*in ms: (.*)", log, re.M)):
        print(term, *(step for step in steps.split() if float(step.partition("=")[2]) >= 2))


def check_results(url: str, writes: list[Write], errors: list[str]) -> None:
    query = "SELECT (SELECT count(*) FROM scan_event), (SELECT sum(scan_count) FROM parcel)"
    event_count, scan_count = map(int, run_psql(url, "-c", query).split("|"))
    acknowledged_count = sum(acknowledged != 0 for _, acknowledged in writes)
    summary = f"{acknowledged_count=} {event_count=} {scan_count=} error_counts={dict(collections.Counter(errors))}"
    if errors or not acknowledged_count == event_count == scan_count:
        sys.exit(f"failed: {summary}")
    print(f"correct: {summary}")


def main() -> None:
    options = parse_arguments()
    if not options.host:
        restart_in_network_namespace("--host", NAMESPACE_HOST)
    machines = Machines(options.hosts or [options.host], options.host, options.base_port + 1000 if options.hosts else 0)
    with start_zone_nodes(machines, options) if options.hosts else start_cluster(options) as cluster:
        if machines.is_primary:
            cluster.create_tenant(options.set)
            load_parcels(cluster.get_url(), options.parcels)
        machines.exchange_values()
        login = urlsplit(cluster.get_url()).netloc.partition("@")[0]
        url = f"postgresql://{login}@{options.host}:{options.base_port}/{TENANT}?sslmode=require"
        with run_clients(url if options.hosts else cluster.get_url(), machines, options) as (writes, errors):
            fault_times = inject_faults(cluster, machines, options)
        results = machines.exchange_values((fault_times[0], writes, errors)).values()
        if options.verbose:
            print_swap_steps(cluster)
        if machines.is_primary:
            # The machines' clocks are aligned at the first fault.
            writes = sorted(
                (scheduled + fault_times[0] - origin, acknowledged and acknowledged + fault_times[0] - origin)
                for origin, machine_writes, _ in results
                for scheduled, acknowledged in machine_writes
            )
            if options.verbose:
                print("warm pages:", *re.findall(r"with (\d+) warm pages", cluster.run("tenant", "logs", TENANT)))
            print_report(list(zip(options.faults, fault_times)), writes, options.seconds, options.verbose)
            check_results(cluster.get_url(), writes, [error for _, _, errors in results for error in errors])
        machines.exchange_values()


if __name__ == "__main__":
    main()
