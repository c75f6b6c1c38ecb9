"""One run on this machine: starts a cluster, records its clients under faults, and saves the final content."""

import itertools
import random
import time

from faults.catalog import FAULT_TYPES
from faults.deployment import Deployment
from faults.network import LoopbackNetwork, NamespaceNetwork, find_missing_privilege
from faults.recorder import record_clients, save_final_states
from faults.schedule import FINAL_ROUND, SCENARIOS, FaultRunner, generate_rounds, get_node_counts, parse_rounds
from support.disks import build_slow_disk_library
from support.sanitizers import check_sanitizer_reports

PAUSE_SECONDS = 1.5  # Undisturbed load before each round.
SPLIT_OPTIONS = {"controller.max_shard_size": "64MB", "controller.load_window": "3s"}


def run_rounds(runner, rounds):
    for names in itertools.chain(rounds, [[FINAL_ROUND]]):
        time.sleep(PAUSE_SECONDS)
        if not runner.run_round(names):
            break
    time.sleep(PAUSE_SECONDS)


def start_deployment(deployment, rounds, node_options, has_sync_latency):
    """Starts the cluster with what the faults of rounds need. Without rounds, any fault may be chosen."""
    fault_names = {name for names in rounds for name in names} or FAULT_TYPES.keys()
    if has_sync_latency or fault_names & {"slow_keeper_disk", "slow_pageserver_disk"}:
        deployment.storage_environment = build_slow_disk_library(deployment.directory.parent)
    if has_sync_latency:
        deployment.storage_environment["SLOW_DISK_SYNC_LATENCY"] = "1"
    targets = deployment.start({**(SPLIT_OPTIONS if "grow_tenant" in fault_names else {}), **node_options})
    if "recover_at_second_site" in fault_names:
        deployment.start_backup()
    return targets


def run_local_cluster(arguments, load):
    if arguments.scenario and arguments.scenario not in SCENARIOS:
        raise ValueError(f"unknown scenario={arguments.scenario}; expected one of {sorted(SCENARIOS)}")
    rounds = parse_rounds(SCENARIOS.get(arguments.scenario) or arguments.faults or "")
    if missing_privilege := find_missing_privilege():
        if any(FAULT_TYPES[name].needs_partitions for names in rounds for name in names):
            raise ValueError(missing_privilege)
        print(f"Skipping partitions: {missing_privilege}")
    directory = load[0]
    network = LoopbackNetwork() if missing_privilege else NamespaceNetwork()
    deployment = Deployment(directory / "cluster", network, get_node_counts(rounds))
    try:
        node_options = dict(option.split("=", 1) for option in arguments.node_option)
        targets = start_deployment(deployment, rounds, node_options, arguments.sync_latency)
        tenants = [target.get_tenant() for target in targets if not target.is_intermittent]
        runner = FaultRunner(deployment, directory, random.Random(arguments.seed), tenants)
        with record_clients(targets, *load):
            time.sleep(PAUSE_SECONDS)
            generator = random.Random(arguments.seed)
            run_rounds(runner, rounds or generate_rounds(generator, arguments.seconds, not missing_privilege))
        save_final_states(targets, directory)
    finally:
        deployment.stop()
        check_sanitizer_reports(deployment.directory / "logs")
