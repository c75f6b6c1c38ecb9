"""Compares write p99 under the parcel workload before and while a keeper with an empty disk catches up.

The keeper is rebuilt twice: with its WAL in object storage, then during an object storage outage, when it copies the
backlog from its peers. The history checker records on the same tenant. With --dir the cluster is an existing
deployment with the tenant "storage" and the blob service; at each prompt, kill the keeper, delete its data directory,
and start it again after a few seconds.
"""

import argparse
import contextlib
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from bench.storage.recording import CHECKER_COMMAND, CHECKER_ENVIRONMENT, append_record, check_history
from bench.support.cluster import (
    POSTGRES_DIRECTORY,
    PROGRAM_DIRECTORY,
    WORKLOAD_DIRECTORY,
    LocalCluster,
    load_parcels,
    make_data_directory,
    make_parser,
    start_cluster,
)
from bench.support.statistics import get_quantile

WARMUP_SECONDS, BASELINE_SECONDS, DOWN_SECONDS = 5, 10, 3
# A shorter rebuild is observed for this long, so that its p99 has enough samples.
MIN_WINDOW_SECONDS = 2
POLL_SECONDS = 0.25
EXTRA_RECORD_BYTES = 40_000

Interval = tuple[float, float]


def wipe_local_keeper(cluster: LocalCluster, keeper_id: str) -> None:
    psutil.Process(cluster.get_node(keeper_id)["pid"]).kill()
    time.sleep(0.2)
    # Deleting the journal now would stall the disk that the other keepers share.
    cluster.get_data_directory(keeper_id).rename(cluster.directory / f"wiped-{time.monotonic_ns()}")
    time.sleep(DOWN_SECONDS)
    cluster.run("node", "start", keeper_id)


def wait_for_state(cluster: LocalCluster, keeper_id: str, is_expected: Callable[[str], bool]) -> Interval:
    """Returns the interval in which the keeper reached an expected state."""
    previous_time = time.monotonic()
    while True:
        poll_time = time.monotonic()
        if is_expected(cluster.get_node(keeper_id)["state"]):
            return previous_time, time.monotonic()
        previous_time = poll_time
        time.sleep(POLL_SECONDS)


def observe_rebuild(cluster: LocalCluster, arguments: argparse.Namespace, delay_seconds: float) -> dict[str, Interval]:
    if arguments.dir:
        print(f"wipe {arguments.keeper} in {delay_seconds} s or later", flush=True)
    else:
        threading.Timer(delay_seconds, wipe_local_keeper, (cluster, arguments.keeper)).start()
    kill_time = start_time = 0.0
    # A single status request can time out.
    while start_time - kill_time < DOWN_SECONDS - 1:
        kill_time, _ = wait_for_state(cluster, arguments.keeper, lambda state: state == "down")
        start_time, _ = wait_for_state(cluster, arguments.keeper, lambda state: state != "down")
    _, end_time = wait_for_state(cluster, arguments.keeper, lambda state: state == "up")
    print(f"rebuilt in {end_time - start_time:.1f} s")
    time.sleep(MIN_WINDOW_SECONDS)
    return {
        "before": (kill_time - BASELINE_SECONDS, kill_time),
        "down": (kill_time, start_time),
        "rebuild": (start_time, max(end_time, start_time + MIN_WINDOW_SECONDS)),
    }


def print_latencies(name: str, interval: Interval, writes: list[list[float]]) -> None:
    latencies = sorted((end - start) * 1000 for start, end in writes if interval[0] <= start < interval[1])
    if not latencies or latencies[0] < 0:
        sys.exit(f"{name}: a write was not started or not acknowledged; is --rate above the cluster's capacity?")
    p50, p99 = (get_quantile(latencies, rank) for rank in (0.5, 0.99))
    print(f"{name}: {len(latencies) / (interval[1] - interval[0]):.0f} writes/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms")


@contextlib.contextmanager
def record_history(url: str, directory: Path) -> Iterator[None]:
    command = [*CHECKER_COMMAND, f"--output={directory}", "--seconds=1e6", "--think-ms=100", "--record", url]
    with subprocess.Popen(command, env=CHECKER_ENVIRONMENT) as recorder:
        try:
            yield
        finally:
            recorder.terminate()


@contextlib.contextmanager
def write_extra_wal(url: str, mb_per_second: int) -> Iterator[None]:
    """Adds WAL that needs almost no CPU time in the compute."""
    if mb_per_second == 0:
        yield
        return
    flags = ["-n", "-f-", "-c16", "-T86400", f"-R{mb_per_second * 10**6 // EXTRA_RECORD_BYTES}"]
    command = [str(POSTGRES_DIRECTORY / "pgbench"), *flags, url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as pgbench:
        assert pgbench.stdin
        pgbench.stdin.write(
            f"SELECT pg_logical_emit_message(true, 'extra', repeat('{'x' * 100}', {EXTRA_RECORD_BYTES // 100}));"
        )
        pgbench.stdin.close()
        try:
            yield
            if pgbench.poll() is not None:
                sys.exit(f"pgbench ended early: exit_status={pgbench.returncode}")
        finally:
            pgbench.terminate()


def measure_rebuilds(cluster: LocalCluster, arguments: argparse.Namespace, history_directory: Path) -> None:
    url = cluster.get_url()
    load_parcels(url, arguments.parcels)
    rate, client_count = arguments.rate // arguments.processes, arguments.clients // arguments.processes
    values = (url, WORKLOAD_DIRECTORY, arguments.parcels, rate, client_count, arguments.read_weight)
    command = [str(PROGRAM_DIRECTORY / "parcel_load"), *map(str, values)]
    with contextlib.ExitStack() as stack:
        stack.enter_context(record_history(url, history_directory))
        stack.enter_context(write_extra_wal(url, arguments.extra_wal_mb_per_second))
        loads = [
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            for _ in range(arguments.processes)
        ]
        rebuilds = {"uploaded": observe_rebuild(cluster, arguments, WARMUP_SECONDS + BASELINE_SECONDS)}
        cluster.run("blob", "fault", "--outage")
        rebuilds["outage"] = observe_rebuild(cluster, arguments, max(arguments.backlog_seconds, BASELINE_SECONDS))
        writes = [list(map(float, line.split())) for load in loads for line in load.communicate()[0].splitlines()]
        cluster.run("blob", "fault", "--clear")
    if any(load.returncode for load in loads):
        sys.exit(f"parcel_load failed: exit_statuses={[load.returncode for load in loads]}")
    for label, intervals in rebuilds.items():
        start, end = intervals["down"][0], intervals["rebuild"][1]
        append_record(history_directory / "faults.jsonl", name="wipe", start=start, end=end, evidence="status was down")
        for name, interval in intervals.items():
            print_latencies(f"{label}: {name}", interval, writes)


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("--dir", type=Path, help="the CLI's directory of a deployment")
    parser.add_argument("--keeper", default="keeper-1")
    parser.add_argument("--rate", type=int, default=75_000, help="transactions/s")
    parser.add_argument("--read-weight", type=int, default=4, help="reads per write")
    parser.add_argument("--extra-wal-mb-per-second", type=int, default=0, help="for a compute with too few cores")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--processes", type=int, default=8, help="of the clients")
    parser.add_argument("--parcels", type=int, default=5_000_000)
    parser.add_argument("--backlog-seconds", type=int, default=30, help="duration of the outage before the rebuild")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        output_directory = stack.enter_context(make_data_directory(arguments))
        if arguments.dir:
            cluster = LocalCluster(arguments.baton, arguments.dir)
        else:
            cluster = stack.enter_context(start_cluster(arguments))
            cluster.create_tenant([*arguments.set, "max_prepared_transactions=100"])
        measure_rebuilds(cluster, arguments, output_directory / "history")
        is_history_valid = check_history(output_directory)
    return 0 if is_history_valid else 1


if __name__ == "__main__":
    sys.exit(main())
