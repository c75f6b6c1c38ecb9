"""Loads a tenant until it has split; swaps, rebuilds, branches and restores it under load; verifies every row."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.comparison.harness import connect_machines
from bench.comparison.systems import Deployment
from bench.storage.parcel_history import ParcelHistory
from bench.storage.storage_fleet import FIRST_MACHINE_ROLES, MIN_PAGESERVER_COUNT, StorageFleet
from bench.support.cluster import WORKLOAD_DIRECTORY
from bench.support.commands import DEFAULT_INSTALLATION, REPOSITORY, run_command, run_sql, wait_until
from bench.support.statistics import Counters, summarize_latencies

TENANT = "parcels"
BRANCH = "branch"
LOAD_STEP_COUNT = 5
SWAP_COUNT = 4
CLIENT_COUNT = 64
PAUSE_SECONDS = 2
TIMEOUT_SECONDS = 1200

Report = dict[str, Any]
# The monotonic times at which a write was scheduled and acknowledged. The latter is 0 if its outcome is unknown.
Write = tuple[float, float]


def compute_costs(before: dict[str, Counters], after: dict[str, Counters], wal_bytes: int) -> Report:
    """A process that has ended between `before` and `after` is not counted."""
    delta: Counters = defaultdict(float)
    for key, counters in after.items():
        for name, value in counters.items():
            delta[name] += value - before.get(key, {}).get(name, 0)
    costs = {
        f"{name}_gb": sum(counters.get(f"{name}_bytes", 0) for counters in after.values()) / 1e9
        for name in ("cache", "memory", "bucket")
    }
    costs |= {"pages": delta["pages"], "pageserver_cpu_seconds": delta["cpu_seconds"]}
    if delta["pages"]:
        costs["cpu_us_per_page"] = delta["cpu_seconds"] * 1e6 / delta["pages"]
        costs |= {f"{name}_per_page": delta[name] / delta["pages"] for name in ("block_reads", "downloads")}
    if wal_bytes:
        costs["cpu_ns_per_wal_byte"] = delta["cpu_seconds"] * 1e9 / wal_bytes
        for name in ("feed_read", "ingested", "compacted", "uploaded", "downloaded"):
            costs[f"{name}_per_wal_byte"] = delta[f"{name}_bytes"] / wal_bytes
    return costs


class Benchmark:
    """Every machine runs every phase. Only the first one has clients."""

    def __init__(self, fleet: StorageFleet, options: argparse.Namespace) -> None:
        self.fleet, self.machines, self.options = fleet, fleet.machines, options
        self.has_clients = self.machines.is_primary
        self.url = fleet.start_system()
        self.history = ParcelHistory(options.size_gb * 1e9, options.sessions)
        self.write_count = 0

    def get_tenant(self) -> Any:
        tenants = json.loads(self.fleet.run_cli("status", "--json"))["tenants"]
        record = json.loads(self.fleet.run_cli("tenant", "show", TENANT, "--json"))
        return record | next(tenant for tenant in tenants if tenant["name"] == TENANT)

    def get_lsn(self) -> str:
        return run_sql(self.url, "-c", "SELECT pg_current_wal_flush_lsn()")

    @contextlib.contextmanager
    def measure_phase(self, name: str, measures_wal: bool = False) -> Iterator[Report]:
        report: Report = {"phase": name}
        start_lsn = self.get_lsn() if self.has_clients and measures_wal else None
        before, start_time = self.fleet.read_counters(), time.monotonic()
        yield report
        self.machines.exchange_values()
        report["seconds"] = time.monotonic() - start_time
        after = self.fleet.read_counters()
        if not self.has_clients:
            return
        if start_lsn:
            report["wal_bytes"] = int(run_sql(self.url, "-c", f"SELECT pg_current_wal_flush_lsn() - '{start_lsn}'"))
        tenant = self.get_tenant()
        report |= {"shard_count": tenant["shard_count"], "pageserver_count": len(tenant["pageservers"])}
        report |= compute_costs(before, after, report.get("wal_bytes", 0))
        line = json.dumps(
            {key: round(value, 3) if isinstance(value, float) else value for key, value in report.items()}
        )
        print(line, flush=True)
        with (self.options.output / "phases.jsonl").open("a") as file:
            print(line, file=file)

    @contextlib.contextmanager
    def run_parcel_load(self, report: Report) -> Iterator[list[Write]]:
        """The yielded list is filled when the context ends."""
        writes: list[Write] = []
        command = [self.options.installation / "bin/parcel_load", self.url, WORKLOAD_DIRECTORY]
        command += [self.history.parcel_count, self.options.rate, CLIENT_COUNT]
        with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                time.sleep(PAUSE_SECONDS)
                yield writes
                time.sleep(PAUSE_SECONDS)
                lines = process.communicate(timeout=TIMEOUT_SECONDS)[0].splitlines()
            finally:
                process.kill()
        if process.returncode:
            raise RuntimeError(f"parcel_load failed with returncode={process.returncode}")
        writes += [(float(start), float(end)) for start, end in map(bytes.split, lines)]
        report |= {"writes": len(writes), "unknown_writes": sum(not end for _, end in writes)}
        # The first writes wait for their connections.
        min_time = writes[0][0] + PAUSE_SECONDS * 3 / 4
        report |= summarize_latencies(1000 * (end - start) for start, end in writes if end > start > min_time)

    def check_write_count(self, url: str, min_count: int, max_count: int) -> int:
        if not min_count <= (write_count := self.history.count_writes(url)) <= max_count:
            raise RuntimeError(f"write_count={write_count} is outside min_count={min_count}, max_count={max_count}")
        return write_count

    def record_writes(self, writes: list[Write]) -> None:
        min_count = self.write_count + sum(end > 0 for _, end in writes)
        self.write_count = self.check_write_count(self.url, min_count, self.write_count + len(writes))

    def time_command(self, *arguments: str) -> tuple[float, float]:
        start_time = time.monotonic()
        self.fleet.run_cli("tenant", *arguments)
        return start_time, time.monotonic()

    def wait_for_splits(self, report: Report) -> None:
        size_bytes = int(run_sql(self.url, "-c", "SELECT pg_database_size(current_database())"))
        # The catalog ignores a growth below an eighth or 32 MiB.
        min_shard_count = min(
            min(size_bytes * 7 / 8, size_bytes - 2**25) / (self.options.max_shard_mb * 2**20), 256
        )
        wait_until(lambda: self.get_tenant()["shard_count"] >= min_shard_count, "the splits", TIMEOUT_SECONDS)
        run_sql(self.url, "-c", "VACUUM ANALYZE parcel, scan_event")
        report["size_gb"] = size_bytes / 1e9

    def run_steady_load(self, report: Report) -> None:
        with self.run_parcel_load(report) as writes:
            time.sleep(self.options.seconds)
        self.record_writes(writes)

    def swap_primary(self, report: Report) -> None:
        report["swap_seconds"] = []
        with self.run_parcel_load(report) as writes:
            for _ in range(SWAP_COUNT):
                start_time, end_time = self.time_command("swap", TENANT)
                report["swap_seconds"].append(round(end_time - start_time, 3))
                time.sleep(PAUSE_SECONDS)
        self.record_writes(writes)

    def lose_pageserver_disk(self, report: Report) -> None:
        """The owner of shard 0 loses its disk. It counts as rebuilt once its downloads pause."""
        node_id = self.get_tenant()["pageservers"][0] if self.has_clients else None
        with contextlib.ExitStack() as stack:
            writes = stack.enter_context(self.run_parcel_load(report)) if self.has_clients else []
            node_id = self.machines.exchange_values(node_id)[self.machines.primary_host]
            start_time, previous_bytes = time.monotonic(), 0.0
            self.fleet.replace_pageserver_disk(node_id)
            self.machines.exchange_values()
            while True:
                report["rebuild_seconds"] = time.monotonic() - start_time
                if report["rebuild_seconds"] > TIMEOUT_SECONDS:
                    raise TimeoutError(f"node_id={node_id} was not rebuilt within {TIMEOUT_SECONDS} s")
                time.sleep(2 * PAUSE_SECONDS)
                (counters,) = (
                    value for key, value in self.fleet.read_counters().items() if key.startswith(f"{node_id}/")
                )
                if 0 < counters["downloaded_bytes"] <= previous_bytes:
                    break
                previous_bytes = counters["downloaded_bytes"]
            report["rebuilt_gb"] = previous_bytes / 1e9
        if self.has_clients:
            self.record_writes(writes)

    def create_branch(self, report: Report) -> None:
        with self.run_parcel_load(report) as writes:
            start_time, end_time = self.time_command("branch", TENANT, BRANCH)
        report["branch_seconds"] = end_time - start_time
        self.check_write_count(
            self.fleet.run_cli("tenant", "url", BRANCH),
            self.write_count + sum(0 < end < start_time for _, end in writes),
            self.write_count + sum(start < end_time for start, _ in writes),
        )
        self.record_writes(writes)

    def restore_tenant(self, report: Report) -> None:
        lsn = self.get_lsn()
        with self.run_parcel_load(report) as writes:
            start_time, end_time = self.time_command("restore", TENANT, f"--at={lsn}")
        report["restore_seconds"] = end_time - start_time
        self.write_count = self.check_write_count(
            self.url,
            self.write_count + sum(end > start > end_time for start, end in writes),
            self.write_count + sum(not 0 < end < start_time for _, end in writes),
        )

    def verify_tenant(self, _: Report) -> None:
        self.history.verify_rows(self.url)

    def verify_branch(self, _: Report) -> None:
        self.history.verify_rows(self.fleet.run_cli("tenant", "url", BRANCH))

    def run_amcheck(self, _: Report) -> None:
        url = self.fleet.run_cli("tenant", "url", TENANT, "--admin")
        run_command("pg_amcheck", "--install-missing", "--heapallindexed", f"--jobs={self.options.sessions}", url)

    def run_phases(self) -> None:
        if self.has_clients:
            self.history.create_tables(self.url)
        for step in range(1, LOAD_STEP_COUNT + 1):
            with self.measure_phase(f"load_{step}_of_{LOAD_STEP_COUNT}", measures_wal=True):
                if self.has_clients:
                    self.history.load_events(self.url, step / LOAD_STEP_COUNT)
        for phase in (
            self.wait_for_splits,
            self.run_steady_load,
            self.swap_primary,
            self.lose_pageserver_disk,
            self.create_branch,
            self.restore_tenant,
            self.verify_tenant,
            self.verify_branch,
            self.run_amcheck,
        ):
            with self.measure_phase(phase.__name__, measures_wal=phase == self.run_steady_load) as report:
                if self.has_clients or phase == self.lose_pageserver_disk:
                    phase(report)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE", help="a parameter, ROLE.KEY or retention")
    parser.add_argument("--size-gb", type=float, default=1)
    parser.add_argument("--max-shard-mb", type=int, default=200)
    parser.add_argument("--sessions", type=int, default=6, help="that load and verify the rows")
    parser.add_argument("--rate", type=int, default=2000, help="transactions/s of the parcel load")
    parser.add_argument("--seconds", type=int, default=30, help="of the steady load")
    parser.add_argument("--minio", type=Path, help="MinIO's server program, which replaces the blob role")
    parser.add_argument(
        "--hosts",
        nargs="+",
        help="the machine of the clients and an agent, three for keepers, one for the second agent, at least three for "
        "page servers, and those for MinIO. Run the same command on all, on a private network",
    )
    parser.add_argument("--own-host", help="which of --hosts this machine is")
    parser.add_argument("--s3-machines", type=int, default=1, help="how many of --hosts run MinIO: 1 or an even number")
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 1,002 ports")
    parser.add_argument(
        "--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton, bin/parcel_load and postgres/"
    )
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/large-tenant", help="for results and logs")
    options = parser.parse_args()
    min_host_count = len(FIRST_MACHINE_ROLES) + MIN_PAGESERVER_COUNT + options.s3_machines
    if options.hosts and options.own_host not in options.hosts:
        parser.error("--own-host must be among --hosts")
    if options.hosts and len(options.hosts) > 1 and (len(options.hosts) < min_host_count or not options.minio):
        parser.error(f"several machines need --minio and at least {min_host_count} --hosts")
    return options


def main() -> None:
    options = parse_arguments()
    machines = connect_machines(options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # The compute caches the same small fraction at every size, so that page servers serve most reads.
    settings = {"shared_buffers": f"{max(64, round(20 * options.size_gb))}MB", "baton.file_cache_size": "0"}
    settings |= {"retention": "1min", "controller.max_shard_size": f"{options.max_shard_mb}MB"}
    settings |= dict(setting.split("=", 1) for setting in options.settings)
    with tempfile.TemporaryDirectory(prefix="baton-large-") as directory, contextlib.ExitStack() as cleanup:
        Path(directory).chmod(0o755)
        deployment = Deployment(machines, Path(directory), options, cleanup, {"PATH": os.environ["PATH"]})
        Benchmark(StorageFleet(deployment, settings), options).run_phases()
        machines.exchange_values()


if __name__ == "__main__":
    main()
