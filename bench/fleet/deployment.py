"""A fleet in three zones, with default settings and TLS. Every machine runs the same benchmark, as root."""

import argparse
import contextlib
import json
import os
import resource
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from bench.comparison.systems import BatonSystem, Deployment
from bench.fleet.commands import DEFAULT_BIN_DIRECTORY, Fleet, Report
from bench.support.commands import DEFAULT_INSTALLATION
from bench.support.machines import ZONE_COUNT, Machines

SERVER_ROLES = ["keeper", "pageserver", "agent"]
SMALL_TENANT_SETTING = "shared_buffers=32MB"
CREATION_CONCURRENCY = 12
# A client uses the proxy of its own machine, or the first of its URL, which is the nearest to the primary.
ROUTES = ("own", "first")


class FleetMachines(Machines):
    """Each zone has a control machine. The servers are assigned to the zones in round-robin order."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.control_hosts: list[str] = options.control_hosts
        self.server_hosts: list[str] = options.server_hosts
        super().__init__(self.control_hosts + self.server_hosts, options.own_host, options.base_port + 1000)
        self.storage_hosts = self.client_hosts = self.control_hosts
        self.proxy_hosts = self.control_hosts if options.separate_clients else self.server_hosts

    def get_zone_index(self, host: str) -> int:
        return self.hosts.index(host) % ZONE_COUNT

    def broadcast_value(self, compute_value: Callable[[], Report]) -> Report:
        """Calls compute_value on the first control machine, and returns its result on all machines."""
        return dict(self.exchange_values(compute_value() if self.is_primary else None)[self.primary_host])

    def choose_start_time(self, delay_seconds: int) -> int:
        """Returns the same Unix time on all machines, whose clocks must be synchronized."""
        return int(max(self.exchange_values(time.time()).values())) + 1 + delay_seconds

    def sum_counters(self, counters: dict[str, float]) -> dict[str, float]:
        totals: Counter[str] = Counter()
        for host_counters in self.exchange_values(counters).values():
            totals.update(host_counters)
        return dict(totals)


def signal_processes(processes: Iterable[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


def kill_descendants() -> None:
    """Stops them first, because an agent would restart a killed compute."""
    for signal_number in (signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL):
        signal_processes(psutil.Process().children(recursive=True), signal_number)


class BatonFleet(BatonSystem):
    machines: FleetMachines

    def get_own_roles(self) -> tuple[int, list[str]]:
        machines, host = self.machines, self.machines.own_host
        roles = SERVER_ROLES if host in machines.server_hosts else ["etcd", "controller"]
        roles = roles + ["proxy"] * (host in machines.proxy_hosts) + ["blob"] * machines.is_primary
        return machines.get_zone_index(host), roles

    def get_commands(self) -> Fleet:
        return Fleet(self.directory, self.program.parent)

    def start_tenants(self, tenant_count: int) -> list[str]:
        """Starts the nodes, and returns each new tenant's URL, which lists all proxies."""
        self.distribute_credentials()
        self.start_nodes()
        self.deployment.cleanup.callback(kill_descendants)
        names = [f"tenant{index}" for index in range(tenant_count)]
        urls = self.machines.broadcast_value(lambda: dict(zip(names, self.create_tenants(names))))
        return list(urls.values())

    def select_proxy(self, url: str, route: str, proxy_hosts: list[str]) -> str:
        """Returns url with one of proxy_hosts, according to one of ROUTES."""
        listed_hosts = (address.rpartition(":")[0] for address in urlsplit(url).netloc.split("@")[1].split(","))
        first_host = next(host for host in listed_hosts if host in proxy_hosts)
        return self.replace_hosts(url, [self.machines.own_host if route == "own" else first_host])

    def create_tenants(self, names: list[str], *flags: str) -> list[str]:
        all_flags = [f"--set={SMALL_TENANT_SETTING}", *self.tenant_flags, *flags]
        self.get_commands().create_tenants(names, all_flags, CREATION_CONCURRENCY)
        return self.get_commands().get_urls(names)

    def replace_hosts(self, url: str, hosts: list[str]) -> str:
        parts = urlsplit(url)
        addresses = ",".join(f"{host}:{self.deployment.options.base_port}" for host in hosts)
        return parts._replace(netloc=f"{parts.netloc.split('@')[0]}@{addresses}", query="sslmode=require").geturl()


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("systems", nargs="+", help="NAME[,KEY=VALUE...], as for comparison.compare")
    parser.add_argument("--control-hosts", nargs=ZONE_COUNT, required=True, help="for etcd, controllers and blob")
    parser.add_argument("--server-hosts", nargs="+", required=True, help="for keepers, page servers and agents")
    parser.add_argument("--own-host", required=True, help="which of the hosts this machine is")
    parser.add_argument("--separate-clients", action="store_true", help="run clients and proxies on the control hosts")
    parser.add_argument("--tenants", type=int, required=True)
    parser.add_argument("--checked-tenants", type=int, default=1, help="further tenants for the history checker")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 1,001 ports")
    parser.add_argument("--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton and postgres/")
    parser.add_argument("--load-program", type=Path, default=DEFAULT_BIN_DIRECTORY / "fleet_load")
    parser.add_argument("--output", type=Path, required=True, help="for the logs")
    return parser


def run_rounds(
    options: argparse.Namespace, measure_system: Callable[[Deployment, str, dict[str, str]], Iterable[Report]]
) -> None:
    """Measures the systems in alternation, each with new data. The first control machine prints the reports."""
    max_open_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_file_count, max_open_file_count))
    options.output.mkdir(parents=True, exist_ok=True)
    machines = FleetMachines(options)
    for text in options.systems * options.rounds:
        name, *assignments = text.split(",")
        settings = dict(assignment.split("=", 1) for assignment in assignments)
        with tempfile.TemporaryDirectory(prefix="baton-fleet-") as directory, contextlib.ExitStack() as cleanup:
            os.chmod(directory, 0o755)
            for report in measure_system(Deployment(machines, Path(directory), options, cleanup), name, settings):
                if machines.is_primary:
                    print(json.dumps({"system": name, **report}), flush=True)
            machines.exchange_values()
        machines.exchange_values()
