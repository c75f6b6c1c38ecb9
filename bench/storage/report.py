"""Summarizes the output directory of endurance.py, also while it runs. Fails after a wrong result."""

import collections
import itertools
import json
import statistics
import sys
from pathlib import Path
from typing import Any

from bench.support.statistics import get_quantile

INTERVAL_COUNT = 6
ROLES = ("keeper", "pageserver", "blob")


def read_records(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def format_latencies(samples: list[Any], kind: str) -> str:
    latencies = sorted(latency for sample in samples for latency in sample[f"{kind}_ms"]) or [0]
    return " / ".join(f"{get_quantile(latencies, rank):.1f}" for rank in (0.5, 0.99, 1))


def get_peak(samples: list[Any], role: str, field: str) -> int:
    nodes = (item for sample in samples for item in sample["nodes"].items())
    return int(max(usage[field] for node_id, usage in nodes if node_id.startswith(role)))


def summarize_interval(name: str, previous_sample: Any, samples: list[Any], start_time: float) -> dict[str, str]:
    last_sample = samples[-1]
    wal_bytes = (last_sample["commit_lsn"] or 0) - (previous_sample["commit_lsn"] or 0)
    return {
        "phase": name,
        "end, s": f"{last_sample['time'] - start_time:.0f}",
        "WAL MB/s": f"{wal_bytes / 1e6 / (last_sample['time'] - previous_sample['time']):.1f}",
        "write ms": format_latencies(samples, "write"),
        "group read ms": format_latencies(samples, "read"),
        "extents": f"{statistics.mean([count for sample in samples for count in sample['extent_counts']] or [0]):.1f}",
        "row read ms": format_latencies(samples, "row_read"),
        **{f"{role} disk MB": str(get_peak(samples, role, "disk_bytes") // 10**6) for role in ROLES},
        **{f"{role} RSS MB": str(get_peak(samples, role, "memory_bytes") // 10**6) for role in ROLES[:2]},
        "objects": str(get_peak(samples, "blob", "file_count")),
        "load": f"{statistics.mean(sample['load_average'] for sample in samples):.0f}",
    }


def print_intervals(samples: list[Any]) -> None:
    """Prints a row per phase, or per sixth of the run in a longer phase."""
    interval_length = len(samples) // INTERVAL_COUNT + 1
    rows, previous_sample = [], samples[0]
    for phase, group in itertools.groupby(samples[1:], lambda sample: str(sample["phase"])):
        while interval := list(itertools.islice(group, interval_length)):
            rows.append(summarize_interval(phase, previous_sample, interval, samples[0]["time"]))
            previous_sample = interval[-1]
    widths = {name: max(len(name), *(len(row[name]) for row in rows)) for name in rows[0]}
    print("Latencies are p50 / p99 / maximum; sizes are the peak of the role's largest node.")
    for row in [{name: name for name in widths}, *rows]:
        print(" | ".join(row[name].rjust(width) for name, width in widths.items()))


def print_recovery_rate(samples: list[Any], recovery_seconds: float) -> None:
    indexes = [index for index, sample in enumerate(samples) if sample["phase"] in ("fault", "swap")]
    first_sample, last_sample = samples[indexes[0] - 1], samples[indexes[-1]]
    backlog_mb = (last_sample["commit_lsn"] - first_sample["commit_lsn"]) / 1e6
    factor = (last_sample["time"] - first_sample["time"]) / recovery_seconds
    print(
        f"Recovered {backlog_mb:.0f} MB at {backlog_mb / recovery_seconds:.0f} MB/s, {factor:.0f} times the write rate"
    )


def print_report(output_directory: Path) -> bool:
    """Returns whether every result was right, and no request failed outside a swap."""
    samples = read_records(output_directory / "samples.jsonl")
    if len(samples) < 2:
        sys.exit(f"output_directory={output_directory} has fewer than 2 samples")
    print_intervals(samples)
    for figure in read_records(output_directory / "figures.jsonl"):
        print(f"{figure['name']}={figure['value']:.2f}")
        if figure["name"] == "recovery_seconds":
            print_recovery_rate(samples, figure["value"])
    errors = collections.Counter((sample["phase"], error) for sample in samples for error in sample["errors"])
    for (phase, error), count in errors.most_common(10):
        print(f"{count} errors in phase={phase}: {error.splitlines()[0]}")
    return all(phase == "swap" and not error.startswith("wrong result") for phase, error in errors)


if __name__ == "__main__":
    sys.exit(0 if print_report(Path(sys.argv[1])) else 1)
