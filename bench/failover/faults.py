"""Injects faults into a local cluster under the parcel workload, and reports what its clients see.

For each fault: the longest time without an acknowledged write, the longest wait of a write, and the time until
write p99 is within twice its normal value again. Waits count from the scheduled start.
"""

import argparse
import bisect
import contextlib
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

import psutil

from bench.support.cluster import (
    PROGRAM_DIRECTORY,
    TENANT,
    WORKLOAD_DIRECTORY,
    LocalCluster,
    load_parcels,
    make_parser,
    run_psql,
    start_cluster,
)
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.statistics import get_quantile

WINDOW_SECONDS = 0.5
# Latency counts as normal again once this many consecutive windows are.
NORMAL_WINDOW_COUNT = 4
BASELINE_SECONDS = 5

# The scheduled time and the time of the acknowledgement, or 0.
Write = tuple[float, float]


def list_process_tree(pid: int) -> list[int]:
    return [pid, *(process.pid for process in psutil.Process(pid).children(recursive=True))]


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


# A fault has three steps: finding its processes, the injection, and the repair when it is closed.
Steps = Generator[None, None, None]
Fault = Callable[[LocalCluster], Steps]


def crash_compute(cluster: LocalCluster) -> Steps:
    processes = list_process_tree(cluster.get_tenant()["primary"]["pid"])
    yield
    send_signal(processes, signal.SIGKILL)
    yield


def swap_primary(cluster: LocalCluster) -> Steps:
    yield
    cluster.run("tenant", "swap", TENANT)
    yield


def drop_connections(cluster: LocalCluster) -> Steps:
    """Keeps the cache and needs no election: the best that any warm standby could do."""
    yield
    sessions = "pg_stat_activity WHERE usename = user AND pid <> pg_backend_pid()"
    run_psql(cluster.get_url(), "-c", f"SELECT pg_terminate_backend(pid) FROM {sessions}")
    yield


def make_node_fault(choose_node: Callable[[Any], str], signal_number: int) -> Fault:
    def fail_node(cluster: LocalCluster) -> Steps:
        node_id = choose_node(cluster.get_tenant())
        processes = list_process_tree(cluster.get_node(node_id)["pid"])
        yield
        send_signal(processes, signal_number)
        try:
            yield
        finally:
            if signal_number == signal.SIGSTOP:
                send_signal(processes, signal.SIGCONT)
            else:
                cluster.run("node", "start", node_id)

    return fail_node


FAULTS: dict[str, Fault] = {
    "compute_crash": crash_compute,
    "planned_swap": swap_primary,
    "machine_freeze": make_node_fault(lambda tenant: str(tenant["primary"]["agent"]), signal.SIGSTOP),
    "reconnect": drop_connections,
    "keeper_crash": make_node_fault(lambda tenant: str(tenant["keepers"][0]), signal.SIGKILL),
    "keeper_freeze": make_node_fault(lambda tenant: str(tenant["keepers"][0]), signal.SIGSTOP),
    "pageserver_crash": make_node_fault(lambda tenant: str(tenant["pageservers"][0]), signal.SIGKILL),
    "pageserver_freeze": make_node_fault(lambda tenant: str(tenant["pageservers"][0]), signal.SIGSTOP),
}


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
    return parser.parse_args()


def inject_faults(cluster: LocalCluster, options: argparse.Namespace) -> tuple[list[float], list[Write]]:
    """Returns the time of each fault, and the writes in scheduled order."""
    url = cluster.get_url()
    count = options.processes
    values = (url, WORKLOAD_DIRECTORY, options.parcels, options.rate / count, options.clients // count)
    command = [str(PROGRAM_DIRECTORY / "parcel_load"), *map(str, values)]
    fault_times = []
    with contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            for _ in range(count)
        ]
        for index, name in enumerate(options.faults):
            time.sleep(options.pause if index else options.warmup)
            with contextlib.closing(FAULTS[name](cluster)) as steps:
                next(steps)
                fault_times.append(time.monotonic())
                next(steps)
                time.sleep(options.seconds)
        for load in loads:
            print(file=load.stdin, flush=True)
        lines = [line for load in loads for line in load.communicate()[0].splitlines()]
    if any(load.returncode for load in loads):
        sys.exit("parcel_load failed")
    return fault_times, sorted((float(first), float(second)) for first, second in map(str.split, lines))


def compute_window_p99s(writes: list[Write], start_time: float, seconds: float) -> list[float]:
    """In milliseconds; infinite for a window whose writes never started."""
    p99s = []
    for index in range(int(seconds / WINDOW_SECONDS)):
        first, end = (bisect.bisect(writes, (start_time + step * WINDOW_SECONDS, 0.0)) for step in (index, index + 1))
        latencies = sorted(acknowledged - scheduled for scheduled, acknowledged in writes[first:end] if acknowledged)
        p99s.append(get_quantile(latencies, 0.99) * 1000 if latencies else float("inf"))
    return p99s


def find_outage_seconds(acknowledged_times: list[float], start_time: float, seconds: float) -> float:
    first, end = (bisect.bisect(acknowledged_times, limit) for limit in (start_time, start_time + seconds))
    times = [start_time, *acknowledged_times[first:end], start_time + seconds]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def find_recovery_seconds(p99s: list[float], normal_p99: float) -> float:
    """The search starts at the worst window of the first 2 s, because a planned swap begins late."""
    worst_index = max(range(NORMAL_WINDOW_COUNT), key=p99s.__getitem__)
    for index in range(worst_index if p99s[worst_index] > 2 * normal_p99 else 0, len(p99s) - NORMAL_WINDOW_COUNT + 1):
        if max(p99s[index : index + NORMAL_WINDOW_COUNT]) <= 2 * normal_p99:
            return index * WINDOW_SECONDS
    return float("inf")


def print_report(options: argparse.Namespace, fault_times: list[float], writes: list[Write]) -> None:
    baseline_p99s = compute_window_p99s(writes, fault_times[0] - BASELINE_SECONDS, BASELINE_SECONDS)
    normal_p99 = statistics.median(baseline_p99s)
    print(f"rate {options.rate}/s, normal write p99 {normal_p99:.1f} ms (worst window {max(baseline_p99s):.1f})")
    acknowledged_times = sorted(acknowledged for _, acknowledged in writes)
    for name, fault_time in zip(options.faults, fault_times):
        p99s = compute_window_p99s(writes, fault_time, options.seconds)
        outage = find_outage_seconds(acknowledged_times, fault_time, options.seconds)
        waits = [end - start for start, end in writes if fault_time - 1 < start < fault_time + options.seconds]
        if not waits:
            print(f"{name}: outage {outage:.3f} s, but the backlog was so long that none of its writes started")
            continue
        print(
            f"{name}: outage {outage:.3f} s, longest wait {max(waits):.3f} s, {sum(wait < 0 for wait in waits)} errors,"
            f" p99 normal after {find_recovery_seconds(p99s, normal_p99)} s"
        )
        if options.verbose:
            print(f"  at {fault_time:.1f}:", *(f"{p99:.0f}" for p99 in p99s))


def print_swap_steps(cluster: LocalCluster, swap_count: int) -> None:
    logs = [path.read_text(errors="replace") for path in Path(cluster.directory).glob("logs/agent-*.log")]
    logs.append(cluster.run("tenant", "logs", "main"))
    for pattern in (r"starting with (\d+ warm pages)", r"(term \d+) is ready.*steps in ms: (.*)"):
        matches = sorted(match for log in logs for match in re.findall(f"^(.{{23}}).*{pattern}", log, re.MULTILINE))
        for _, *fields in matches[-swap_count:]:
            print(*fields)


def check_stored_writes(cluster: LocalCluster, writes: list[Write]) -> None:
    query = "SELECT (SELECT count(*) FROM scan_event), (SELECT sum(scan_count) FROM parcel)"
    event_count, scan_count = map(int, run_psql(cluster.get_url(), "-c", query).split("|"))
    acknowledged_count = sum(acknowledged != 0 for _, acknowledged in writes)
    if not acknowledged_count <= event_count == scan_count <= len(writes):
        sys.exit(f"wrong result: {acknowledged_count=} {event_count=} {scan_count=} sent={len(writes)}")
    print(f"correct: {acknowledged_count} writes acknowledged, {len(writes) - acknowledged_count} of unknown outcome")


def main() -> None:
    options = parse_arguments()
    if not options.host:
        restart_in_network_namespace("--host", NAMESPACE_HOST)
    with start_cluster(options) as cluster:
        cluster.create_tenant(options.set)
        load_parcels(cluster.get_url(), options.parcels)
        fault_times, writes = inject_faults(cluster, options)
        if options.verbose:
            print_swap_steps(cluster, len(options.faults))
        print_report(options, fault_times, writes)
        check_stored_writes(cluster, writes)


if __name__ == "__main__":
    main()
