"""One run on this machine: starts a cluster, records its clients under faults, and saves the final content."""

import contextlib
import itertools
import random
import time

from faults.catalog import FAULT_TYPES
from faults.deployment import Deployment
from faults.network import LoopbackNetwork, NamespaceNetwork, find_missing_privilege
from faults.recorder import record_clients, save_final_states
from faults.schedule import FINAL_ROUND, SCENARIOS, FaultRunner, generate_rounds, get_node_counts, parse_rounds
from faults.subscriber import SUBSCRIBER_NODE_OPTIONS, Subscriber
from faults.upgrade import UpgradeDeployment, upgrade_machines
from support.sanitizers import check_sanitizer_reports

PAUSE_SECONDS = 1.5  # Undisturbed load before each round.
ROUNDS_AFTER_UPGRADE = "kill_primary branch_tenant"


def run_rounds(runner, rounds):
    for names in itertools.chain(rounds, [[FINAL_ROUND]]):
        time.sleep(PAUSE_SECONDS)
        if not runner.run_round(names):
            break
    time.sleep(PAUSE_SECONDS)


def run_local_cluster(arguments, load):
    if arguments.scenario and arguments.scenario not in SCENARIOS:
        raise ValueError(f"unknown scenario={arguments.scenario}; expected one of {sorted(SCENARIOS)}")
    rounds = parse_rounds(SCENARIOS.get(arguments.scenario) or arguments.faults or "")
    rounds = parse_rounds(ROUNDS_AFTER_UPGRADE) if arguments.upgrade_from else rounds
    if missing_privilege := find_missing_privilege():
        if any(FAULT_TYPES[name].needs_partitions for names in rounds for name in names):
            raise ValueError(missing_privilege)
        print(f"Skipping partitions: {missing_privilege}")
    directory = load[0]
    network = LoopbackNetwork() if missing_privilege else NamespaceNetwork()
    if arguments.upgrade_from:
        deployment = UpgradeDeployment(directory / "cluster", network, arguments.upgrade_from)
    else:
        deployment = Deployment(directory / "cluster", network, get_node_counts(rounds))
    node_options = dict(option.split("=", 1) for option in arguments.node_option)
    exit_stack = contextlib.ExitStack()
    try:
        targets = deployment.start({**(SUBSCRIBER_NODE_OPTIONS if arguments.subscriber else {}), **node_options})
        tenants = [target.get_tenant() for target in targets if not target.is_intermittent]
        runner = FaultRunner(deployment, directory, random.Random(arguments.seed), tenants)
        subscriber = Subscriber(exit_stack, deployment, tenants) if arguments.subscriber else None
        with record_clients(targets, *load):
            if subscriber:
                subscriber.create_subscriptions()
            time.sleep(PAUSE_SECONDS)
            if not arguments.upgrade_from or upgrade_machines(deployment, runner):
                generator = random.Random(arguments.seed)
                run_rounds(runner, rounds or generate_rounds(generator, arguments.seconds, not missing_privilege))
        save_final_states(targets, directory)
        if subscriber:
            subscriber.check_contents()
    finally:
        deployment.stop()
        exit_stack.close()
        check_sanitizer_reports(deployment.directory / "logs")
