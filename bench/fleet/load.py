"""Runs fleet_load on several machines at once, and combines the results."""

import bisect
import itertools
import json
import subprocess
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from urllib.parse import urlsplit

from bench.comparison.systems import Deployment
from bench.fleet.commands import Report
from bench.fleet.deployment import FleetMachines
from bench.support.statistics import QUANTILES


@dataclass(frozen=True)
class MeasuredWrite:
    tenant_name: str
    scheduled_time: float
    latency_ms: float


def select_own_urls(urls: list[str], client_hosts: list[str], own_host: str) -> list[str]:
    """Divides the tenants among client_hosts in consecutive ranges, regardless of their placement."""
    return [url for index, url in enumerate(urls) if client_hosts[index * len(client_hosts) // len(urls)] == own_host]


def summarize_fleet_latencies(machines: FleetMachines, latencies_ms: Iterable[float]) -> Report:
    """Returns the QUANTILES of all machines' latencies, to two significant digits."""
    histogram = machines.sum_counters(dict(Counter(f"{latency:.2g}" for latency in latencies_ms)))
    buckets = sorted(histogram, key=float)
    ranks = list(itertools.accumulate(histogram[bucket] for bucket in buckets))
    return {name: float(buckets[bisect.bisect_left(ranks, q * ranks[-1])]) for name, q in QUANTILES.items() if ranks}


class Load:
    """This machine's clients, of which there are none if urls is empty."""

    def __init__(self, deployment: Deployment, urls: list[str], *flags: str) -> None:
        self.machines = deployment.machines
        self.tenant_names = [urlsplit(url).path[1:] for url in urls]
        self.latency_path = deployment.directory / "latencies"
        (url_path := deployment.directory / "urls").write_text("\n".join(urls))
        command = [deployment.options.load_program, url_path, f"--latency-file={self.latency_path}", *flags]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)

    def wait_for_report(self) -> Report:
        """Waits for all machines' clients. Raises CalledProcessError if an acknowledged write is missing."""
        output = self.process.communicate()[0]
        if self.process.returncode != 0:
            raise subprocess.CalledProcessError(self.process.returncode, self.process.args)
        report = json.loads(output)
        report["outages"] = {name: outage["seconds"] for name, outage in zip(self.tenant_names, report["outages"])}
        reports = self.machines.exchange_values(report).values()
        return {
            **{key: sum(report[key] for report in reports) for key in ("commits_per_s", "error_count")},
            "last_error": max(report["last_error"] for report in reports),
            "outages": {name: seconds for report in reports for name, seconds in report["outages"].items()},
        }

    def read_writes(self) -> list[MeasuredWrite]:
        rows = map(str.split, self.latency_path.read_text().splitlines())
        return [MeasuredWrite(self.tenant_names[int(row[0])], float(row[1]), float(row[2])) for row in rows]


def create_tables(deployment: Deployment, urls: list[str]) -> None:
    Load(deployment, urls, "--create-tables", "--seconds=0", "--warmup=0", "--setup-concurrency=8").wait_for_report()
