"""Latency quantiles, and the machine's CPU, network and disk counters."""

import os
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1.0}
MAX_IDLE_WAIT_SECONDS = 5
IDLE_CORE_COUNT = 1.5
MAX_DISK_WAIT_SECONDS = 120
IDLE_DISK_MEGABYTES_PER_SECOND = 20
SECTOR_MEGABYTES = 512 / 1e6

Counters = dict[str, float]


def get_quantile(sorted_values: Sequence[float], quantile: float) -> float:
    return sorted_values[round(quantile * (len(sorted_values) - 1))]


def summarize_latencies(latencies_ms: Iterable[float]) -> dict[str, float]:
    """Returns the QUANTILES, or nothing without latencies."""
    ordered = sorted(latencies_ms)
    return {name: get_quantile(ordered, quantile) for name, quantile in QUANTILES.items() if ordered}


def read_machine_counters() -> Counters:
    """Returns seconds of wall, busy CPU and stolen CPU time, and the TCP segments received and sent."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    return {
        "wall": time.monotonic(),
        "busy": (user + nice + system + irq + softirq) / ticks_per_second,
        "steal": steal / ticks_per_second,
        "packets": sum(int(values[names.index(name)]) for name in ("InSegs", "OutSegs")),
    }


def measure_machine_usage(seconds: float) -> Counters:
    """Returns the increase per second of each of the machine's counters during the next `seconds`."""
    start = read_machine_counters()
    time.sleep(seconds)
    end = read_machine_counters()
    return {name: (end[name] - start[name]) / (end["wall"] - start["wall"]) for name in end}


def wait_until_machine_is_idle() -> None:
    """Keeps the previous run's background work out of the next one."""
    os.sync()
    deadline = time.monotonic() + MAX_IDLE_WAIT_SECONDS
    while time.monotonic() < deadline and measure_machine_usage(0.2)["busy"] >= IDLE_CORE_COUNT:
        pass


def read_disk_counters() -> Counters:
    """Returns the megabytes that all disks have read, written and discarded."""
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    field_indexes = {"read": 2, "written": 6, "discarded": 13}
    return {name: SECTOR_MEGABYTES * sum(int(disk[index]) for disk in disks) for name, index in field_indexes.items()}


def wait_until_disks_are_idle() -> None:
    """A bulk load leaves dirty pages, and a file system discards the blocks of deleted files in the background."""
    os.sync()
    deadline = time.monotonic() + MAX_DISK_WAIT_SECONDS
    while time.monotonic() < deadline:
        start_megabytes = sum(read_disk_counters().values())
        time.sleep(2)
        if sum(read_disk_counters().values()) - start_megabytes < 2 * IDLE_DISK_MEGABYTES_PER_SECOND:
            return
