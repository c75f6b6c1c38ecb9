#!/usr/bin/python3
"""Compares write p99 under the parcel workload before and while a keeper with an empty disk catches up."""

import contextlib
import shutil
import subprocess
import sys
import time

import psutil

from storage_cluster import (
    PROGRAM_DIRECTORY,
    WORKLOAD_DIRECTORY,
    LocalCluster,
    load_parcels,
    make_parser,
    start_cluster,
)

KEEPER = "keeper-1"
PROCESS_COUNT, CLIENTS_PER_PROCESS = 8, 16
WARMUP_SECONDS, BASELINE_SECONDS = 5, 5
# A shorter rebuild is observed for this long, so that its p99 has enough samples.
MIN_WINDOW_SECONDS = 2

Interval = tuple[float, float]


def observe_load(seconds: float) -> Interval:
    start_time = time.monotonic()
    time.sleep(seconds)
    return start_time, time.monotonic()


def rebuild_keeper(cluster: LocalCluster, label: str) -> dict[str, Interval]:
    intervals = {f"{label}: before": observe_load(BASELINE_SECONDS)}
    psutil.Process(cluster.get_node(KEEPER)["pid"]).kill()
    time.sleep(0.2)
    shutil.rmtree(cluster.get_data_directory(KEEPER))
    time.sleep(0.5)
    intervals[f"{label}: down"] = observe_load(MIN_WINDOW_SECONDS)
    start_time = time.monotonic()
    cluster.run("node", "start", KEEPER)
    while not cluster.is_up(KEEPER):
        time.sleep(0.2)
    print(f"{label}: rebuilt in {time.monotonic() - start_time:.1f} s")
    intervals[f"{label}: rebuild"] = start_time, max(time.monotonic(), start_time + MIN_WINDOW_SECONDS)
    time.sleep(MIN_WINDOW_SECONDS)
    return intervals


def print_latencies(name: str, interval: Interval, writes: list[list[float]]) -> None:
    latencies = sorted((end - start) * 1000 for start, end in writes if interval[0] <= start < interval[1])
    if latencies[0] < 0:
        sys.exit(f"{name}: a write was not acknowledged")
    p50, p99 = (latencies[int(len(latencies) * rank)] for rank in (0.5, 0.99))
    print(f"{name}: {len(latencies) / (interval[1] - interval[0]):.0f} writes/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--rate", type=int, default=75_000, help="transactions/s, a fifth of them writes")
    parser.add_argument("--parcels", type=int, default=5_000_000)
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster:
        cluster.create_tenant(arguments.set)
        url = cluster.get_url() + "?sslmode=disable"
        load_parcels(url, arguments.parcels)
        values = (url, WORKLOAD_DIRECTORY, arguments.parcels, arguments.rate // PROCESS_COUNT, CLIENTS_PER_PROCESS)
        command = [str(PROGRAM_DIRECTORY / "parcel_load"), *map(str, values)]
        with contextlib.ExitStack() as stack:
            loads = [
                stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
                for _ in range(PROCESS_COUNT)
            ]
            time.sleep(WARMUP_SECONDS)
            intervals = rebuild_keeper(cluster, "uploaded")
            # WAL that is not in object storage has to be copied from the peers.
            cluster.run("blob", "fault", "--outage")
            time.sleep(BASELINE_SECONDS)
            intervals |= rebuild_keeper(cluster, "outage")
            writes = [list(map(float, line.split())) for load in loads for line in load.communicate()[0].splitlines()]
    if any(load.returncode for load in loads):
        sys.exit(f"parcel_load failed: exit_statuses={[load.returncode for load in loads]}")
    for name, interval in intervals.items():
        print_latencies(name, interval, writes)


if __name__ == "__main__":
    main()
