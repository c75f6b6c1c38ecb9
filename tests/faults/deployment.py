"""A cluster on this machine whose nodes are child processes, each with an address of its own."""

import os
import shutil
import subprocess
import time

from faults.configuration import get_role, write_configuration
from faults.recorder import Target
from support.cluster import BATON, Cluster, run_program
from support.processes import kill_trees
from support.second_bucket import SecondBucket
from support.waiting import wait_until

QUOTA_TENANT = "quota"
INTERMITTENT_TENANT = "intermittent"  # Has no primary while it is suspended.
# Name: (replicas, arguments of `tenant create`, shared_buffers). The small caches make pages come from page servers.
TENANTS = {
    "small": (2, ["--retention=10s"], "2MB"),
    "large": (1, ["--shards=2"], "64MB"),
    QUOTA_TENANT: (0, ["--log-quota=64MB"], "4MB"),
    INTERMITTENT_TENANT: (0, ["--suspend-after=1s"], "4MB"),
}
# These make a short run seal, compact, upload and delete layers, and trim the keepers' logs.
NODE_OPTIONS = {"pageserver.memtable_size": "2MB", "pageserver.deletion_delay": "5s", "keeper.reader_retention": "8MB"}
REPAIR_TIMEOUT_SECONDS = 60


class Deployment(Cluster):
    def __init__(self, directory, network, node_counts):
        super().__init__(directory)
        self.network = network
        node_ids = [f"{role}-{index + 1}" for role, count in node_counts.items() for index in range(count)]
        self.hosts = {node_id: network.add_host(node_id) for node_id in node_ids}
        self.processes = {}  # The nodes that should be running.
        self.replica_counts = {}
        self.storage_environment = {}  # Further variables of keepers, page servers and the blob service.
        self.second_site = None

    def run(self, *arguments, **options):
        return run_program(BATON, "--dir", self.directory, *arguments, **options)

    def start_nodes(self, node_options):
        write_configuration(self.directory, self.hosts, node_options)
        (self.directory / "logs").mkdir()
        for node_id in self.hosts:
            self.start_node(node_id)
        wait_until(lambda: self.run("status", check=False).returncode == 0, "the catalog")
        self.wait_until_repaired()

    def start(self, node_options):
        """Starts the nodes and creates the tenants. Returns their targets."""
        self.start_nodes({**NODE_OPTIONS, **node_options})
        targets = []
        for name, (replica_count, arguments, shared_buffers) in TENANTS.items():
            settings = {"shared_buffers": shared_buffers, "max_prepared_transactions": 100}
            self.create_tenant(name, f"--replicas={replica_count}", *arguments, settings=settings)
            self.replica_counts[name] = replica_count
            replica_url = self.get_url(name, replica=True) if replica_count else None
            targets.append(Target(self.get_url(name), replica_url, is_intermittent=name == INTERMITTENT_TENANT))
        return targets

    def start_backup(self):
        """Starts a second site, which no fault affects, and a continuous backup to its bucket."""
        self.second_site = SecondBucket(self.directory.with_name("second-site"))
        self.second_site.host = self.network.shared_host or self.second_site.host
        self.second_site.start()
        self.second_site.run_backup(self, "create", "--continuous")

    def stop(self):
        self.kill_nodes(list(self.processes))
        if self.second_site:
            self.second_site.stop_if_configured()

    def list_node_ids(self, *roles):
        return [node_id for node_id in self.hosts if get_role(node_id) in roles]

    def get_data_directory(self, node_id):
        return self.directory / "data" / node_id

    def start_node(self, node_id):
        command = [BATON, "serve", get_role(node_id), "--config", f"nodes/{node_id}.toml"]
        with open(self.directory / "logs" / f"{node_id}.log", "a") as log:
            options = {"cwd": self.directory, "stdout": log, "stderr": log, "start_new_session": True}
            if get_role(node_id) in ("keeper", "pageserver", "blob"):
                options["env"] = {**os.environ, **self.storage_environment}
            self.processes[node_id] = subprocess.Popen([*self.network.get_command_prefix(node_id), *command], **options)

    def kill_nodes(self, node_ids, wipe=False):
        """Kills the nodes and their descendants at one moment, as a power failure does."""
        processes = [self.processes.pop(node_id) for node_id in node_ids]
        kill_trees([process.pid for process in processes if process.poll() is None])
        for node_id, process in zip(node_ids, processes):
            process.wait()
            if wipe:
                shutil.rmtree(self.get_data_directory(node_id))

    def kill_node(self, node_id, wipe=False):
        self.kill_nodes([node_id], wipe)

    def stop_node(self, node_id):
        self.processes[node_id].terminate()
        self.processes[node_id].wait(REPAIR_TIMEOUT_SECONDS)
        del self.processes[node_id]

    def list_problems(self):
        status = self.get_status()
        states = {node["id"]: node["state"] for node in status["nodes"]}
        problems = [f"{node_id} is {states.get(node_id)}" for node_id in self.processes if states.get(node_id) != "up"]
        names = {tenant["name"] for tenant in status["tenants"] if not tenant["primary"]} - {INTERMITTENT_TENANT}
        problems += [f"{name} has no primary" for name in names]
        for tenant in status["tenants"]:
            if len(tenant["replicas"] or ()) < self.replica_counts.get(tenant["name"], 0):
                problems.append(f"{tenant['name']} has replicas={tenant['replicas']}")
        return problems

    def wait_until_repaired(self):
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while True:
            exits = {node_id: process.returncode for node_id, process in self.processes.items() if process.poll()}
            assert not exits, f"nodes exited by themselves: exit_codes={exits}"
            if not (problems := self.list_problems()):
                return
            assert time.monotonic() < deadline, f"after {REPAIR_TIMEOUT_SECONDS} s: {problems}"
            time.sleep(0.2)
