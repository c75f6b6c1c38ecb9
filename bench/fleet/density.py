"""Fills a local cluster with tenants, writes and reads each one, and times operations at that size.

Prints one JSON object per step.
"""

import json
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.fleet.commands import Fleet, Report, make_parser, measure_seconds, summarize_values

REPETITION_COUNT = 3
SETTLING_TIMEOUT_SECONDS = 600


def wait_until(condition: Callable[[], bool], interval_seconds: float) -> None:
    deadline = time.monotonic() + SETTLING_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {SETTLING_TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)


def count_primaries(fleet: Fleet, prefix: str = "") -> int:
    tenants = fleet.get_status()["tenants"]
    return sum(tenant["primary"] is not None and tenant["name"].startswith(prefix) for tenant in tenants)


def read_process_usage(pid: int) -> dict[str, float]:
    process = Path(f"/proc/{pid}")
    fields = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    targets = [os.path.basename(os.path.realpath(path)) for path in (process / "fd").iterdir()]
    return {
        "anonymous_kib": int(fields["RssAnon"].split()[0]),
        "threads": int(fields["Threads"]),
        "sockets": sum(target.startswith("socket:") for target in targets),
        "files": sum(not target.startswith("socket:") for target in targets),
        "cpu_ms": sum(map(int, (process / "stat").read_text().split()[13:15])) * 1000 / os.sysconf("SC_CLK_TCK"),
    }


def measure_idle_usage(fleet: Fleet, seconds: int = 5) -> Report:
    """Returns the resources of each role's first node; cpu_ms is per second."""
    pids = {node["role"]: node["pid"] for node in reversed(fleet.get_status()["nodes"])}
    before = {role: read_process_usage(pid) for role, pid in pids.items()}
    time.sleep(seconds)
    usage = {role: read_process_usage(pid) for role, pid in pids.items()}
    for role, values in usage.items():
        values["cpu_ms"] = round((values["cpu_ms"] - before[role]["cpu_ms"]) / seconds, 1)
    return usage


def measure_restart(fleet: Fleet, node_id: str) -> Report:
    """The start lasts until `status` reports the node as up, which means caught up on every tenant."""

    def start_node() -> None:
        fleet.run_cli("node", "start", node_id)
        wait_until(lambda: any(n["id"] == node_id and n["state"] == "up" for n in fleet.get_status()["nodes"]), 0)

    return {
        "stop_s": measure_seconds(lambda: fleet.run_cli("node", "stop", node_id)),
        "start_s": measure_seconds(start_node),
    }


def measure_operations(fleet: Fleet) -> Report:
    report: Report = {"primaries": count_primaries(fleet)}
    report["status_s"] = [measure_seconds(fleet.get_status) for _ in range(REPETITION_COUNT)]
    for node_id in ("keeper-1", "pageserver-1"):
        report[node_id] = [measure_restart(fleet, node_id) for _ in range(REPETITION_COUNT)]
    return report


def write_tenants(fleet: Fleet, urls: Sequence[str], batch_size: int) -> int:
    """Writes to each tenant and reads it back, one batch of computes at a time. Returns the error count."""
    error_count = 0
    for first in range(0, len(urls), batch_size):
        options = ("--create-tables", "--tenant-rate=5", "--warmup=0", "--seconds=1", "--setup-concurrency=8")
        error_count += fleet.run_load(urls[first : first + batch_size], *options)["error_count"]
    return error_count


def print_step(name: str, result: object) -> None:
    print(json.dumps({name: result}), flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenants", type=int, default=3000)
    parser.add_argument("--prefix", default="tenant", help="start of the tenants' names")
    parser.add_argument("--active", type=int, default=300)
    parser.add_argument("--zipf-rate", type=int, default=2000, help="writes/s of the active tenants together")
    parser.add_argument("--seconds", type=int, default=40, help="duration of the active tenants' load")
    parser.add_argument("--settle-seconds", type=int, default=75, help="time for page servers to detach idle shards")
    arguments = parser.parse_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    names = [f"{arguments.prefix}{index}" for index in range(arguments.tenants)]
    print_step("empty_cluster", measure_idle_usage(fleet))

    sample_count = len(names) // 30
    fleet.create_tenants(names[sample_count:], ["--suspend-after=1s"], concurrency=4)
    durations = fleet.create_tenants(names[:sample_count], ["--suspend-after=1s"], concurrency=1)
    print_step("create_s", summarize_values(durations))
    urls = fleet.get_urls(names)
    print_step("write_error_count", write_tenants(fleet, urls, arguments.active // 3))

    with ThreadPoolExecutor(1) as pool:
        options = ("--tenant-rate=1", f"--zipf-rate={arguments.zipf_rate}", f"--seconds={arguments.seconds}")
        load = pool.submit(fleet.run_load, urls[: arguments.active], *options)
        wait_until(lambda: load.done() or count_primaries(fleet, arguments.prefix) >= arguments.active, 1)
        print_step("operations_under_load", measure_operations(fleet))
        print_step("load", load.result())

    wait_until(lambda: count_primaries(fleet, arguments.prefix) == 0, 1)
    time.sleep(arguments.settle_seconds)
    print_step("suspended_cluster", measure_idle_usage(fleet))


if __name__ == "__main__":
    main()
