"""Upgrades a running cluster node by node under recorded load, by the steps of docs/deployment.md."""

import subprocess
import time

from faults.configuration import get_role
from faults.deployment import Deployment
from faults.history import Fault
from support.cluster import REPOSITORY, run_program

NODE_COUNTS = {"etcd": 3, "blob": 1, "keeper": 3, "pageserver": 3, "agent": 3, "proxy": 3, "controller": 3}


def get_machine(node_id):
    return node_id.rpartition("-")[2]


class UpgradeDeployment(Deployment):
    """The nodes with the same number share an installation, whose files an upgrade replaces as the package does."""

    def __init__(self, directory, network, old_installation):
        if not (old_installation / "bin/baton").exists():
            raise FileNotFoundError(f"--upgrade-from={old_installation} has no bin/baton")
        super().__init__(directory, network, NODE_COUNTS)
        self.installations = directory / "data/installations"
        self.installations.mkdir(parents=True)
        run_program(REPOSITORY / "scripts/package", "--directory-only", self.installations)
        for node_id in self.hosts:
            self.install_files(node_id, old_installation.resolve())

    def get_program(self, node_id="operator-1"):
        return self.installations / get_machine(node_id) / "bin/baton"

    def install_files(self, node_id, source):
        run_program("rsync", "--archive", "--delete", f"{source}/", self.get_program(node_id).parents[1])

    def upgrade_machine(self, node_ids):
        # These start programs and load libraries of the installation while they run.
        stopped_ids = [i for role in ("agent", "pageserver") for i in node_ids if get_role(i) == role]
        for node_id in stopped_ids:
            self.stop_node(node_id)
        self.install_files(node_ids[0], self.installations / "baton")
        for node_id in stopped_ids:
            self.start_node(node_id)
        self.restart_nodes(node_id for node_id in node_ids if node_id not in stopped_ids)

    def restart_nodes(self, node_ids):
        for node_id in node_ids:
            self.stop_node(node_id)
            self.start_node(node_id)
            self.wait_until_repaired()


def upgrade_machines(deployment, runner):
    """Returns whether every machine was upgraded. A primary also crashes in each state with mixed versions."""
    proxy_ids = [node_id for node_id in deployment.hosts if get_role(node_id) == "proxy"]
    steps = [
        (deployment.upgrade_machine, [i for i in deployment.hosts if get_machine(i) == machine and i not in proxy_ids])
        for machine in sorted(set(map(get_machine, deployment.hosts)))
    ]
    for upgrade_nodes, node_ids in [*steps, (deployment.restart_nodes, proxy_ids)]:
        print(f"{time.strftime('%T')} time={time.monotonic():.3f} upgrade {node_ids}", flush=True)
        # Sessions end when their proxy restarts, and at every swap while their proxy or compute is of version 0.1.0.
        fault = Fault(
            "upgrade", time.monotonic(), targets=node_ids, evidence="the nodes restarted", may_disconnect=True
        )
        try:
            upgrade_nodes(node_ids)
            assert runner.run_round(["kill_primary"]) and runner.run_round(["swap_primary"]), "a swap failed"
        except (AssertionError, subprocess.TimeoutExpired) as error:
            fault.failure = str(error)
        fault.end = time.monotonic()
        runner.fault_writer.append(fault)
        if fault.failure:
            return False
    return True
