"""The CPU time and the scheduling of a deployment's threads, by component."""

import contextlib
import os
import re
import time
from collections import defaultdict
from pathlib import Path

from bench.support.statistics import Counters

# The fields of /proc/PID/task/TID/schedstat, and the factors that convert them to seconds or counts.
SCHEDULER_FIELDS = {"busy": 1e-9, "runnable": 1e-9, "switches": 1.0}
SEPARATE_THREAD_NAMES = ("relay", "keeper-journal")
POSTGRES_WORKER_PATTERN = re.compile("gateway|proposer|walsender|walreceiver|startup|autovacuum")


def get_component_name(process_directory: Path) -> str:
    arguments = (process_directory / "cmdline").read_text().split("\0")
    if "serve" in arguments[:-1]:
        return arguments[arguments.index("serve") + 1]
    worker = POSTGRES_WORKER_PATTERN.search(arguments[0])
    return worker.group() if worker else (process_directory / "comm").read_text().strip()


def read_thread_counters() -> dict[str, tuple[str, list[int]]]:
    """Returns the component and the SCHEDULER_FIELDS of each thread in this network namespace, by thread id."""
    namespace = os.readlink("/proc/self/ns/net")
    counters = {}
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process_directory / "ns/net") != namespace:
                continue
            component = get_component_name(process_directory)
            for thread_directory in (process_directory / "task").iterdir():
                name = (thread_directory / "comm").read_text().strip()
                values = list(map(int, (thread_directory / "schedstat").read_text().split()))
                counters[thread_directory.name] = (name if name in SEPARATE_THREAD_NAMES else component, values)
    return counters


def measure_thread_usage(seconds: float) -> dict[str, Counters]:
    """Returns each component's SCHEDULER_FIELDS per second, and as "busiest" the utilization of its busiest thread.
    Threads that exit during the next `seconds` are not counted."""
    start_time, start = time.monotonic(), read_thread_counters()
    time.sleep(max(start_time + seconds - time.monotonic(), 0))
    elapsed_seconds, end = time.monotonic() - start_time, read_thread_counters()
    usage: dict[str, Counters] = defaultdict(lambda: dict.fromkeys([*SCHEDULER_FIELDS, "busiest"], 0.0))
    for thread_id, (component, end_values) in end.items():
        start_values = start[thread_id][1] if thread_id in start else [0] * len(end_values)
        for (name, scale), start_value, end_value in zip(SCHEDULER_FIELDS.items(), start_values, end_values):
            rate = scale * (end_value - start_value) / elapsed_seconds
            usage[component][name] += rate
            if name == "busy":
                usage[component]["busiest"] = max(usage[component]["busiest"], rate)
    return dict(usage)
