"""Runs the CLI and the load generator for the fleet benchmarks."""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.support.commands import DEFAULT_INSTALLATION, run_command
from bench.support.statistics import get_quantile

DEFAULT_BIN_DIRECTORY = DEFAULT_INSTALLATION / "bin"
Report = dict[str, Any]


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a running cluster's directory, as for the CLI")
    parser.add_argument("--bin-dir", type=Path, default=DEFAULT_BIN_DIRECTORY, help="holds baton and fleet_load")
    return parser


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 3)


def summarize_values(values: Sequence[float]) -> Report:
    ordered = sorted(values)
    quantiles = {"min": 0.0, "p50": 0.5, "p99": 0.99, "max": 1.0}
    return {name: round(get_quantile(ordered, q), 3) for name, q in quantiles.items() if ordered}


@contextlib.contextmanager
def write_url_file(urls: Sequence[str]) -> Iterator[str]:
    with tempfile.NamedTemporaryFile("w") as file:
        file.write("\n".join(urls))
        file.flush()
        yield file.name


@dataclass(frozen=True)
class Fleet:
    directory: Path
    bin_directory: Path

    def run_cli(self, *arguments: object) -> str:
        return run_command(self.bin_directory / "baton", "--dir", self.directory, *arguments)

    def get_status(self) -> Report:
        return dict(json.loads(self.run_cli("status", "--json")))

    def create_tenants(self, names: Sequence[str], options: Sequence[str], concurrency: int) -> list[float]:
        """Creates the tenants without computes, and returns the duration of each command in seconds."""

        def create_tenant(name: str) -> float:
            return measure_seconds(lambda: self.run_cli("tenant", "create", name, "--no-start", *options))

        with ThreadPoolExecutor(concurrency) as pool:
            return list(pool.map(create_tenant, names))

    def get_urls(self, names: Sequence[str]) -> list[str]:
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(lambda name: self.run_cli("tenant", "url", name), names))

    def run_load(self, urls: Sequence[str], *options: object) -> Report:
        """Raises CalledProcessError if an acknowledged write is missing afterwards."""
        with write_url_file(urls) as path:
            report = dict(json.loads(run_command(self.bin_directory / "fleet_load", path, *options)))
        report["longest_outage_s"] = round(max(outage["seconds"] for outage in report.pop("outages")), 3)
        return report
