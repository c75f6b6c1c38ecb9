#!/usr/bin/env python3
"""Runs a long storage scenario under load with the history checker. See README.md."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import scenarios
from local_cluster import TENANT, LocalCluster
from recording import Recording, check_history
from report import print_report
from update_load import UpdateLoad

MIB = 2**20


@dataclass
class Scenario:
    run: Callable[[Recording, float], None]
    minutes: float
    retention: str
    cache_fraction: float  # The page servers' cache_size as a multiple of the data; 0 keeps the default.


SCENARIOS = {
    "pageserver-stop": Scenario(scenarios.run_pageserver_stop, 30, "7d", 0),
    "object-storage-outage": Scenario(scenarios.run_object_storage_outage, 30, "7d", 0),
    "small-cache": Scenario(scenarios.run_small_cache, 60, "1min", 0.1),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for samples, history and logs")
    parser.add_argument("--baton", type=Path, default=Path(__file__).parents[2] / "build/release/bin/baton")
    parser.add_argument("--data-parent", type=Path, default=Path("/tmp"), help="where the cluster's data goes")
    parser.add_argument("--host", default="127.0.0.1", help="concurrent runs need distinct loopback addresses")
    parser.add_argument("--base-port", type=int, default=26000)
    parser.add_argument("--max-disk-gb", type=float, required=True, help="the run stops if its data exceeds this")
    parser.add_argument("--minutes", type=float, help="duration of the main phase, if not the scenario's")
    parser.add_argument("--retention", help="the tenant's retention, if not the scenario's")
    parser.add_argument("--write-mb-per-second", type=float, default=40)
    parser.add_argument("--data-mb", type=int, default=1024, help="incompressible data; the table is twice as large")
    parser.add_argument("--shared-buffers", default="128MB")
    parser.add_argument("--node-option", action="append", default=[], metavar="ROLE.KEY=VALUE")
    return parser.parse_args()


def run_scenario(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    scenario = SCENARIOS[arguments.scenario]
    node_options = arguments.node_option
    if scenario.cache_fraction:
        node_options = [f"pageserver.cache_size={int(arguments.data_mb * scenario.cache_fraction)}MB", *node_options]
    address = [f"--host={arguments.host}", f"--base-port={arguments.base_port}"]
    cluster.run("up", *address, *(f"--node-option={option}" for option in node_options))
    settings = [f"--set=shared_buffers={arguments.shared_buffers}", "--set=max_prepared_transactions=100"]
    cluster.run("tenant", "create", TENANT, f"--retention={arguments.retention or scenario.retention}", *settings)
    load = UpdateLoad(cluster.get_url(), arguments.data_mb * MIB, arguments.write_mb_per_second * 1e6)
    load.create_table()
    cluster.run("tenant", "flush", TENANT)
    recording = Recording(cluster, load, arguments.output, int(arguments.max_disk_gb * 1e9))
    with recording.record_run():
        scenario.run(recording, (arguments.minutes or scenario.minutes) * 60)


def main() -> int:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="storage-endurance-", dir=arguments.data_parent) as directory:
        Path(directory).chmod(0o755)
        cluster = LocalCluster(arguments.baton, Path(directory) / "cluster")
        try:
            run_scenario(cluster, arguments)
        finally:
            cluster.run("down")
            shutil.copytree(cluster.directory / "logs", arguments.output / "logs")
    return 0 if all([print_report(arguments.output), check_history(arguments.output)]) else 1


if __name__ == "__main__":
    sys.exit(main())
