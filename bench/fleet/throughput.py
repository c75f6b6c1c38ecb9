"""Measures the closed-loop commits of many small tenants on a fleet, and what a commit costs the servers."""

import itertools
import os
from collections.abc import Iterator

from bench.comparison.systems import Deployment
from bench.fleet.commands import Report
from bench.fleet.deployment import ROUTES, BatonFleet, FleetMachines, make_parser, run_rounds
from bench.fleet.history import HistoryRecording
from bench.fleet.load import Load, create_tables, select_own_urls, summarize_fleet_latencies
from bench.fleet.machine_cost import measure_rates
from bench.fleet.peer import PeerFleet

CONNECT_SECONDS = 4
MIN_REPORTED_COST = 0.005


def measure_load(deployment: Deployment, machines: FleetMachines, urls: list[str], client_count: int) -> Report:
    options = deployment.options
    os.sync()
    start_time = machines.choose_start_time(CONNECT_SECONDS)
    flags = [f"--warmup={options.warmup}", f"--seconds={options.seconds}", f"--start-time={start_time}"]
    load = Load(deployment, urls, f"--clients={client_count}", *flags)
    rates = measure_rates(start_time + options.warmup, options.seconds - 1)
    report: Report = {"client_count": client_count, **load.wait_for_report()}
    del report["outages"]
    report.update(summarize_fleet_latencies(machines, (write.latency_ms for write in load.read_writes())))
    for key, hosts in ("servers_per_commit", machines.server_hosts), ("control_per_commit", machines.control_hosts):
        totals = machines.sum_counters(rates if machines.own_host in hosts else {})
        costs = {name: round(total / report["commits_per_s"], 3) for name, total in sorted(totals.items())}
        report[key] = {name: cost for name, cost in costs.items() if cost >= MIN_REPORTED_COST}
    return report


def measure_system(deployment: Deployment, name: str, settings: dict[str, str]) -> Iterator[Report]:
    system: PeerFleet | BatonFleet
    system = PeerFleet(deployment, settings) if name.startswith("peer") else BatonFleet(deployment, settings)
    machines = system.machines
    urls = select_own_urls(system.start_tenants(deployment.options.tenants), machines.proxy_hosts, machines.own_host)
    urls_by_route, recording = {"own": urls}, None
    if isinstance(system, BatonFleet):
        urls_by_route = {
            route: [system.select_proxy(url, route, machines.proxy_hosts) for url in urls]
            for route in deployment.options.routes
        }
        recording = HistoryRecording(system, machines.proxy_hosts)
    create_tables(deployment, next(iter(urls_by_route.values())))
    for route, client_count in itertools.product(urls_by_route, deployment.options.clients):
        yield {"route": route, **measure_load(deployment, machines, urls_by_route[route], client_count)}
    if recording:
        yield {"history_violations": recording.list_violations()}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 4], help="connections per tenant, one run each")
    parser.add_argument("--routes", nargs="+", choices=ROUTES, default=["own"], help="clients' proxies, one run each")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--warmup", type=int, default=5)
    run_rounds(parser.parse_args(), measure_system)


if __name__ == "__main__":
    main()
