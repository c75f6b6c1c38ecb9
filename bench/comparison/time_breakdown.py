"""Shows where the main job's time goes on one machine: loading, saturated traffic and a fleet's failover.

Prints Markdown tables. Each phase has a fixed amount of work, and its limit is the largest of its lower bounds.
These come from the disk's speed, and from the CPU time that PostgreSQL without durability needs for the same work.
"""

import argparse
import contextlib
import functools
import json
import os
import re
import resource
import signal
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from http import HTTPStatus
from pathlib import Path
from statistics import fmean, median

import psutil
import psycopg

from bench.comparison.cases import SCAN_COUNT_QUERY, STABLE_PARCEL_SCRIPTS
from bench.comparison.harness import connect_machines, prepare_system
from bench.comparison.peer import PeerSystem
from bench.comparison.systems import BatonSystem
from bench.comparison.timeline import SAMPLE_INTERVAL_SECONDS, WAIT_QUERY, measure_sync_times_ms
from bench.failover.faults import send_signal
from bench.fleet.commands import Fleet, measure_seconds, write_url_file
from bench.support.cluster import load_parcels
from bench.support.commands import DEFAULT_INSTALLATION, REPOSITORY, run_command, run_sql, wait_until
from bench.support.machines import Machines
from bench.support.pgbench import Load, make_command
from bench.support.profile import Profile, print_table, repeat_in_background
from bench.support.statistics import get_quantile, summarize_latencies
from support.cluster import Cluster
from support.monitoring import get_http_addresses, make_monitoring_context, send_request

CORE_COUNT = len(os.sched_getaffinity(0))
KEEPER_COUNT = 3
WARMUP_DIVISOR = 10
FLEET_SETTING = "shared_buffers=16MB"
LSN_QUERY = "SELECT pg_current_wal_flush_lsn() - '0/0'"
HISTOGRAM_NAMES = (
    "baton_compute_commit_seconds",
    "baton_compute_page_wait_seconds",
    "baton_keeper_journal_sync_seconds",
)

# By name: a worker's properties, one of which is FINISH.
Workers = dict[str, dict[str, float]]
FINISH = "Finished after, s"


@dataclass
class Hardware:
    """The inputs of the lower bounds."""

    sync_seconds: float
    disk_bytes_per_second: float
    load_cpu_seconds: float
    traffic_cpu_seconds: float
    start_cpu_seconds: float

    def get_wal_bound(self, wal_bytes: int) -> dict[str, float]:
        description = f"{KEEPER_COUNT} × {wal_bytes / 1e6:.0f} MB of WAL at {self.disk_bytes_per_second / 1e6:.0f} MB/s"
        return {description: KEEPER_COUNT * wal_bytes / self.disk_bytes_per_second}

    def get_sync_bound(self, sync_count: float) -> dict[str, float]:
        return {f"{sync_count:.0f} serial syncs of {1000 * self.sync_seconds:.2f} ms": sync_count * self.sync_seconds}


def get_cpu_bound(cpu_seconds: float) -> dict[str, float]:
    return {f"{cpu_seconds:.1f} s of CPU time on {CORE_COUNT} cores": cpu_seconds / CORE_COUNT}


@dataclass
class Phase:
    name: str
    start_time: float
    workers: Workers
    # Seconds, by how they were counted.
    lower_bounds: dict[str, float]
    # By kind of request: the result of summarize_latencies.
    latencies: dict[str, dict[str, float]]
    profile: Profile
    notes: list[str]

    def get_finish_seconds(self, quantile: float) -> float:
        return get_quantile(sorted(worker[FINISH] for worker in self.workers.values()), quantile)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument("--clients", type=int, default=512)
    parser.add_argument("--transactions", type=int, default=4000, help="per client")
    parser.add_argument("--tenants", type=int, default=300, help="whose computes crash at once")
    parser.add_argument("--failover-seconds", type=int, default=40, help="the duration of those tenants' writes")
    parser.add_argument("--wal-mb", dest="peer_wal_mb", type=int, default=1024, help="of the disk test and the ceiling")
    parser.add_argument("--perf", action="store_true", help="divide CPU time by kernel stacks; needs perf")
    parser.add_argument("--hosts", nargs=1, help=argparse.SUPPRESS)
    parser.add_argument("--own-host", help=argparse.SUPPRESS)
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/comparison", help="for logs")
    parser.set_defaults(installation=DEFAULT_INSTALLATION, base_port=7000, sync_delay_ms=0)
    return parser.parse_args()


def run_transactions(url: str, options: argparse.Namespace, client_count: int, divisor: int, directory: str) -> None:
    """Runs the job's transactions, or the share 1/divisor of them, and logs each in `directory`."""
    load = Load(STABLE_PARCEL_SCRIPTS, client_count, pgbench_options=(f"-Dparcel_count={options.parcels}",))
    transaction_count = max(options.clients * options.transactions // client_count // divisor, 1)
    run_command(*make_command(load, directory), f"-t{transaction_count}", url)


def measure_cpu_seconds(server_pid: int, action: Callable[[], object]) -> float:
    """Returns the CPU time of the clients that `action` runs, and of their backends."""

    def has_no_backends() -> bool:
        processes = (process.info for process in psutil.process_iter(["ppid", "cmdline"]))
        titles = (" ".join(process["cmdline"] or ()) for process in processes if process["ppid"] == server_pid)
        return all(title and "app postgres" not in title for title in titles)

    def read_cpu_seconds() -> float:
        wait_until(has_no_backends, f"server_pid={server_pid} to reap its backends")
        times = psutil.Process(server_pid).cpu_times()
        return float(
            times.children_user + times.children_system + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        )

    start_seconds = read_cpu_seconds()
    action()
    return read_cpu_seconds() - start_seconds


def measure_hardware(machines: Machines, options: argparse.Namespace) -> Hardware:
    with tempfile.NamedTemporaryFile() as file:
        command = ["dd", "if=/dev/zero", f"of={file.name}", "bs=4M", f"count={options.peer_wal_mb // 4}", "status=none"]
        command += ["oflag=direct", "conv=notrunc,fdatasync"]
        write_seconds = min(measure_seconds(lambda: run_command(*command)) for _ in range(3))
    sync_seconds = median(measure_sync_times_ms(time.monotonic() + 1)) / 1000
    with prepare_system(machines, "ceiling,huge_pages=off,autovacuum=off", options) as ceiling:
        assert isinstance(ceiling, PeerSystem)
        ceiling.start_servers()
        url, pid = f"{ceiling.primary_url}?sslmode=require", ceiling.get_primary_pid()
        load_seconds = measure_cpu_seconds(pid, lambda: load_parcels(url, options.parcels))
        client_count = min(options.clients, CORE_COUNT)
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            run_transactions(url, options, client_count, WARMUP_DIVISOR, directory)
            traffic_seconds = measure_cpu_seconds(
                pid, lambda: run_transactions(url, options, client_count, 1, directory)
            )
        ceiling.run_tool("initdb", "--no-sync", "-A", "reject", "-U", "app", "-D", "empty")
        ceiling.process_options["input"] = "SELECT 1"
        command = ["postgres", "--single", "-F", "-D", "empty", "-c", FLEET_SETTING, "-c", "log_checkpoints=off"]
        start_server = functools.partial(ceiling.run_tool, *command, "postgres")
        start_seconds = min(measure_cpu_seconds(pid, start_server) for _ in range(3))
    return Hardware(
        sync_seconds, options.peer_wal_mb * 2**20 / write_seconds, load_seconds, traffic_seconds, start_seconds
    )


class Tenant:
    """The tenant with the parcels, and its cluster's metrics."""

    def __init__(self, system: BatonSystem, options: argparse.Namespace) -> None:
        self.options, self.url = options, system.start_system()
        cluster = Cluster(system.directory)
        self.addresses: dict[str, str] = get_http_addresses(cluster)
        self.tls_context = make_monitoring_context(cluster)
        self.headers = {"Authorization": f"Bearer {system.run_cli('monitoring', 'token')}"}

    def read_lsn(self) -> int:
        return int(run_sql(self.url, "-c", LSN_QUERY))

    def read_metrics(self, node_id: str) -> dict[str, float]:
        """Returns the sum of each metric's series."""
        status, text = send_request(self.addresses[node_id], "/metrics", headers=self.headers, context=self.tls_context)
        if status != HTTPStatus.OK:
            raise RuntimeError(f"/metrics of node_id={node_id} returned status={status}: {text}")
        metrics: dict[str, float] = defaultdict(float)
        for name, value in re.findall(r"^(\w+).* (\S+)$", text, re.MULTILINE):
            metrics[name] += float(value)
        return metrics

    @contextlib.contextmanager
    def record_phase(self, profile: Profile, notes: list[str]) -> Iterator[None]:
        """Adds the backends' wait events and the means of HISTOGRAM_NAMES to `notes`."""
        old_metrics = {node_id: self.read_metrics(node_id) for node_id in self.addresses}
        samples: list[list[tuple[str, ...]]] = []
        with psycopg.connect(self.url, autocommit=True) as connection, profile.record_samples(self.options.perf):

            def sample_wait_events() -> None:
                samples.append(connection.execute(WAIT_QUERY).fetchall())

            with repeat_in_background(sample_wait_events, SAMPLE_INTERVAL_SECONDS):
                yield
        wait_counts = Counter(event for sample in samples for event, in sample)
        shares = [f"{event} {count / wait_counts.total():.0%}" for event, count in wait_counts.most_common(6)]
        notes.append(
            f"Mean active backends: {wait_counts.total() / len(samples):.1f}. Wait events: {', '.join(shares)}."
        )
        for node_id, old in old_metrics.items():
            new = self.read_metrics(node_id)
            for name in HISTOGRAM_NAMES:
                count, seconds = (new[name + suffix] - old[name + suffix] for suffix in ("_count", "_sum"))
                if count > 0:
                    notes.append(f"{node_id}, `{name}`: {count:,.0f} times, {1000 * seconds / count:.2f} ms each.")


def measure_load(tenant: Tenant, hardware: Hardware) -> Phase:
    """The workers are the session, and the nodes that store its WAL."""
    profile, start_lsn = Profile(), tenant.read_lsn()
    notes: list[str] = []

    def wait_for_node(node_id: str) -> dict[str, float]:
        def has_all_wal() -> bool:
            metrics = tenant.read_metrics(node_id)
            if node_id.startswith("keeper"):
                return metrics["baton_keeper_log_flush_lsn_bytes"] >= end_lsn
            return metrics["baton_pageserver_ingest_lag_bytes"] == 0

        wait_until(has_all_wal, f"{node_id} to reach end_lsn={end_lsn}")
        return {FINISH: time.time() - start_time}

    node_ids = [node_id for node_id in tenant.addresses if node_id.startswith(("keeper", "pageserver"))]
    with tenant.record_phase(profile, notes), ThreadPoolExecutor(len(node_ids)) as pool:
        start_time = time.time()
        load_parcels(tenant.url, tenant.options.parcels)
        workers = {"session": {FINISH: time.time() - start_time}}
        end_lsn = tenant.read_lsn()
        workers.update(zip(node_ids, pool.map(wait_for_node, node_ids)))
    bounds = get_cpu_bound(hardware.load_cpu_seconds) | hardware.get_wal_bound(end_lsn - start_lsn)
    return Phase(f"Load {tenant.options.parcels:,} parcels", start_time, workers, bounds, {}, profile, notes)


def measure_traffic(tenant: Tenant, hardware: Hardware) -> Phase:
    """The workers are the clients."""
    options, profile, kinds = tenant.options, Profile(), list(STABLE_PARCEL_SCRIPTS)
    notes: list[str] = []
    latencies_ms: dict[str, dict[str, list[float]]] = defaultdict(lambda: {kind: [] for kind in kinds})
    start_time, end_times = float("inf"), {}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_transactions(tenant.url, options, options.clients, WARMUP_DIVISOR, directory)
    start_lsn, start_count = tenant.read_lsn(), int(run_sql(tenant.url, "-c", SCAN_COUNT_QUERY))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        with tenant.record_phase(profile, notes):
            run_transactions(tenant.url, options, options.clients, 1, directory)
        for thread_index, path in enumerate(sorted(Path(directory).iterdir())):
            for line in path.read_text().splitlines():
                client, _, latency_us, script_index, end_seconds, end_microseconds = map(int, line.split())
                name = f"client {client} of pgbench thread {thread_index}"
                latencies_ms[name][kinds[script_index]].append(latency_us / 1000)
                end_times[name] = end_seconds + end_microseconds / 1e6
                start_time = min(start_time, end_times[name] - latency_us / 1e6)
    write_counts = [len(client["write"]) for client in latencies_ms.values()]
    stored_count = int(run_sql(tenant.url, "-c", SCAN_COUNT_QUERY)) - start_count
    if stored_count != sum(write_counts):
        raise RuntimeError(f"stored_count={stored_count}, but {sum(write_counts)} writes were acknowledged")
    workers = {
        name: {
            FINISH: end_times[name] - start_time,
            "Writes": len(client["write"]),
            **{f"Mean {kind}, ms": fmean(client[kind] or [0]) for kind in kinds},
            "Longest request, ms": max(client["write"] + client["read"]),
        }
        for name, client in latencies_ms.items()
    }
    bounds = get_cpu_bound(hardware.traffic_cpu_seconds) | hardware.get_wal_bound(tenant.read_lsn() - start_lsn)
    bounds |= hardware.get_sync_bound(max(write_counts))
    latencies = {
        kind: summarize_latencies(value for client in latencies_ms.values() for value in client[kind]) for kind in kinds
    }
    name = f"{options.clients * options.transactions:,} transactions of {options.clients} clients"
    return Phase(name, start_time, workers, bounds, latencies, profile, notes)


def describe_recovery(fleet: Fleet, name: str, crash_time: float, write_time: float) -> dict[str, float]:
    """Divides the time from crash_time to write_time by the steps of the tenant's last swap."""
    swaps = [
        (ready_time, {f"`{step['name']}`, s": step["seconds"] for step in event["steps"]})
        for event in json.loads(fleet.run_cli("tenant", "events", name, "--json"))
        if event["kind"] == "swap" and (ready_time := datetime.fromisoformat(event["time"]).timestamp()) > crash_time
    ]
    worker = {FINISH: write_time - crash_time, "Swaps": len(swaps)}
    if swaps:
        ready_time, steps = swaps[-1]
        worker["Before the swap, s"] = ready_time - sum(steps.values()) - crash_time
        worker |= {**steps, "From the swap's end to the write, s": write_time - ready_time}
    return worker


def measure_failover(system: BatonSystem, options: argparse.Namespace, hardware: Hardware) -> Phase:
    """The workers are the tenants. Each has finished at its first acknowledged write after the crash."""
    system.start_cluster("--agents=3")
    fleet, profile = Fleet(system.directory, system.program.parent), Profile()
    names = [f"tenant{index}" for index in range(options.tenants)]
    fleet.create_tenants(names, [f"--set={FLEET_SETTING}"], concurrency=8)
    urls = fleet.get_urls(names)
    fleet.run_load(urls, "--create-tables", "--warmup=0", "--seconds=0")
    pids = {tenant["primary"]["pid"] for tenant in fleet.get_status()["tenants"] if tenant["primary"]}
    flags = ["--tenant-rate=10", "--warmup=0", f"--seconds={options.failover_seconds}"]
    with write_url_file(urls) as path, ThreadPoolExecutor(1) as pool:
        load = pool.submit(run_command, fleet.bin_directory / "fleet_load", path, *flags)
        wait_until(lambda: load.done() or run_sql(urls[-1], "-c", "TABLE fleet_scan LIMIT 1"), "the first write")
        pids |= {process.pid for process in psutil.process_iter(["ppid"]) if process.info["ppid"] in pids}
        with profile.record_samples(options.perf):
            crash_time = time.time()
            send_signal(sorted(pids), signal.SIGKILL)
            notes = [f"Signaling {len(pids):,} processes took {time.time() - crash_time:.2f} s."]
            report = json.loads(load.result())
    workers = {
        name: describe_recovery(fleet, name, crash_time, outage["end_time"])
        for name, outage in zip(names, report["outages"])
    }
    notes.append(f"{report['error_count']} writes returned an error. Every acknowledged write was stored.")
    # A vote, the term's first record and the client's commit.
    bounds = get_cpu_bound(len(names) * hardware.start_cpu_seconds) | hardware.get_sync_bound(3)
    bounds["One start of PostgreSQL"] = hardware.start_cpu_seconds
    latencies = {f"write, over {options.failover_seconds} s": report} if "p50_ms" in report else {}
    return Phase(f"Replace {len(names)} crashed computes", crash_time, workers, bounds, latencies, profile, notes)


def print_summary(phases: list[Phase]) -> None:
    rows = []
    for phase in phases:
        median_seconds, p90_seconds, last_seconds = map(phase.get_finish_seconds, (0.5, 0.9, 1))
        limit_seconds = max(phase.lower_bounds.values())
        requests = [f"{kind}: {ms['p50_ms']:,.1f} / {ms['p99_ms']:,.1f}" for kind, ms in phase.latencies.items() if ms]
        cells = [phase.name, last_seconds, limit_seconds, f"{last_seconds / limit_seconds:.1f}", len(phase.workers)]
        rows.append([*cells, median_seconds, p90_seconds, last_seconds - p90_seconds, "; ".join(requests) or "–"])
    headings = ["Phase", "The last finished, s", "Limit, s", "Ratio", "Workers", "50% finished, s", "90% finished, s"]
    print(f"## Summary: one machine with {CORE_COUNT} cores, which all nodes and clients share\n")
    print_table([*headings, "Tail, s", "Requests: p50 / p99, ms"], rows)


def print_details(phase: Phase) -> None:
    print(f"## {phase.name}\n")
    print_table(["Lower bound", "Seconds"], phase.lower_bounds.items())
    print("### Until 90% had finished\n")
    phase.profile.print_shares(phase.start_time, phase.start_time + phase.get_finish_seconds(0.9))
    print("Over the whole phase:\n", *(f"- {note}" for note in phase.notes), "\n### The last ones\n", sep="\n")
    names = sorted(phase.workers, key=lambda name: phase.workers[name][FINISH])
    groups = {"Mean of the first 50%": names[: -(-len(names) // 2)], "Mean of the last 10%": names[-len(names) // 10 :]}
    groups |= {name: [name] for name in names[-3:]}
    rows = [
        [key, *(fmean(phase.workers[name].get(key, 0) for name in group) for group in groups.values())]
        for key in dict.fromkeys(key for name in names for key in phase.workers[name])
    ]
    print_table(["", *groups], rows)


def main() -> None:
    options = parse_arguments()
    machines = connect_machines(options)
    hardware = measure_hardware(machines, options)
    phases: list[Phase] = []
    try:
        with prepare_system(machines, "baton,retention=1min", options) as system:
            assert isinstance(system, BatonSystem)
            tenant = Tenant(system, options)
            phases.append(measure_load(tenant, hardware))
            phases.append(measure_traffic(tenant, hardware))
        with prepare_system(machines, "baton", options) as system:
            assert isinstance(system, BatonSystem)
            phases.append(measure_failover(system, options, hardware))
    finally:
        print_summary(phases)
        for phase in phases:
            print_details(phase)


if __name__ == "__main__":
    main()
