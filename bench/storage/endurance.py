"""Runs a long storage scenario under load with the history checker. See README.md."""

import argparse
import shutil
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from bench.storage import scenarios
from bench.storage.recording import Recording
from bench.support.history import check_history
from bench.storage.report import print_report
from bench.support.cluster import TENANT, Deployment, LocalCluster, make_parser, start_cluster
from bench.storage.update_load import UpdateLoad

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
    parser = make_parser(__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for samples, history and logs")
    parser.add_argument("--max-disk-gb", type=float, required=True, help="the run stops if its data exceeds this")
    parser.add_argument("--minutes", type=float, help="duration of the main phase, if not the scenario's")
    parser.add_argument("--retention", help="the tenant's retention, if not the scenario's")
    parser.add_argument("--write-mb-per-second", type=float, default=40)
    parser.add_argument("--data-mb", type=int, default=1024, help="incompressible data; the table is twice as large")
    parser.add_argument("--shared-buffers", default="128MB")
    parser.add_argument("--dir", type=Path, help="for object-storage-outage: the CLI's directory of a deployment")
    return parser.parse_args()


def run_scenario(cluster: LocalCluster, scenario: Scenario, arguments: argparse.Namespace) -> None:
    settings = [f"shared_buffers={arguments.shared_buffers}", "max_prepared_transactions=100", *arguments.set]
    cluster.create_tenant(settings, f"--retention={arguments.retention or scenario.retention}")
    load = UpdateLoad(cluster.get_url(), arguments.data_mb * MIB, arguments.write_mb_per_second * 1e6)
    load.create_table()
    cluster.run("tenant", "flush", TENANT)
    recording = Recording(cluster, load, arguments.output, int(arguments.max_disk_gb * 1e9))
    with recording.record_run():
        scenario.run(recording, (arguments.minutes or scenario.minutes) * 60)


def run_on_local_cluster(scenario: Scenario, arguments: argparse.Namespace) -> None:
    with start_cluster(arguments) as cluster:
        try:
            run_scenario(cluster, scenario, arguments)
        finally:
            shutil.copytree(cluster.directory / "logs", arguments.output / "logs")


def main() -> int:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True)
    scenario = SCENARIOS[arguments.scenario]
    if scenario.cache_fraction:
        arguments.node_option.insert(0, f"pageserver.cache_size={int(arguments.data_mb * scenario.cache_fraction)}MB")
        # Otherwise the compute's own cache would serve nearly every read.
        arguments.set.insert(0, "baton.file_cache_size=0")
    if arguments.dir:
        run_scenario(Deployment(arguments.baton, arguments.dir), scenario, arguments)
    else:
        run_on_local_cluster(scenario, arguments)
    return 0 if all([print_report(arguments.output), check_history(arguments.output / "history")]) else 1


if __name__ == "__main__":
    sys.exit(main())
