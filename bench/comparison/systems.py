"""Starts Baton in a reference deployment, with default settings and TLS."""

import argparse
import contextlib
import json
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from bench.support.commands import run_command, run_server, wait_until
from bench.support.launcher import run_local_cluster
from bench.support.machines import Machines
from bench.support.memory_groups import list_process_tree

BLOB_KEYS = 'access_key = "benchmark"\nsecret_key = "{key}"\n'
SITE = '[object_store]\nendpoint = "https://{host}:{port}"\nbucket = "baton"\n' + BLOB_KEYS + "[blob]\n" + BLOB_KEYS
TENANT_FLAGS = ("retention", "shards")


@dataclass
class Deployment:
    """One system's processes and files on this machine."""

    machines: Machines
    directory: Path
    options: argparse.Namespace
    cleanup: contextlib.ExitStack
    # Of the servers.
    environment: dict[str, str]

    def make_url(self, user_and_password: str, database: str) -> str:
        """Each client machine connects to its own proxy."""
        address = f"{self.machines.own_host}:{self.options.base_port}"
        return f"postgresql://{user_and_password}@{address}/{database}?sslmode=require"


def kill_process(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.kill()


class BatonSystem:
    def __init__(self, deployment: Deployment, settings: dict[str, str]) -> None:
        self.deployment, self.machines = deployment, deployment.machines
        self.program = Path(settings.pop("installation", deployment.options.installation)).resolve() / "bin/baton"
        self.node_settings = {key: settings.pop(key) for key in list(settings) if "." in key and key[:6] != "baton."}
        self.tenant_flags = [
            f"--{key}={value}" if key in TENANT_FLAGS else f"--set={key}={value}" for key, value in settings.items()
        ]
        self.directory = deployment.directory / "cluster"

    def run_cli(self, *arguments: object) -> str:
        return run_command(self.program, "--dir", self.directory, *arguments)

    def start_system(self) -> str:
        """Returns the URL for this machine's clients."""
        self.start_cluster()
        return self.create_tenant()

    def start_cluster(self, *up_flags: str) -> None:
        if len(self.machines.hosts) == 1:
            flags = [*up_flags, *(f"--node-option={key}={value}" for key, value in self.node_settings.items())]
            address = self.machines.own_host, self.deployment.options.base_port
            self.deployment.cleanup.enter_context(
                run_local_cluster(self.program, self.directory, *address, *flags, env=self.deployment.environment)
            )
            self.run_cli("tenant", "delete", "main", "--purge")
        else:
            self.distribute_credentials()
            self.start_nodes()

    def create_tenant(self) -> str:
        url = ""
        if self.machines.is_primary:
            self.run_cli("tenant", "create", "parcels", *self.tenant_flags)
            url = self.run_cli("tenant", "url", "parcels")
        url = self.machines.exchange_values(url)[self.machines.primary_host]
        if self.machines.own_host in self.machines.client_hosts[1:2]:
            # This candidate joins after the primary has started on its own machine.
            self.start_roles(1, ["agent"])
        return self.deployment.make_url(urlsplit(url).netloc.split("@")[0], "parcels")

    def list_local_pids(self, role: str) -> dict[str, int]:
        """Returns the process ids of this machine's nodes of `role`, by node id."""
        return {
            node["id"]: node["pid"]
            for node in json.loads(self.run_cli("status", "--json"))["nodes"]
            if node["role"] == role and node["address"].rpartition(":")[0] == self.machines.own_host
        }

    def fail_primary_machine(self) -> None:
        """Freezes the primary's agent and its computes, so that their connections stay open. Every machine calls it."""
        (tenant,) = json.loads(self.run_cli("status", "--json"))["tenants"]
        pid = self.list_local_pids("agent").get(tenant["primary"]["agent"])
        self.machines.exchange_values()
        for process in list_process_tree(pid) if pid else []:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
                self.deployment.cleanup.callback(kill_process, process)

    def distribute_credentials(self) -> None:
        machines, base_port = self.machines, self.deployment.options.base_port
        files = {}
        if machines.is_primary:
            etcd_urls = ",".join(f"https://{host}:{base_port + 2}" for host in machines.storage_hosts)
            self.run_cli("credentials", "--etcd", etcd_urls, "--proxy-host", ",".join(machines.client_hosts))
            files = {path.name: path.read_text() for path in self.directory.iterdir()}
            key = run_command("openssl", "rand", "-hex", 16)
            files["site.toml"] = SITE.format(host=machines.client_hosts[0], port=base_port + 4, key=key)
        self.directory.mkdir(exist_ok=True)
        for name, text in machines.exchange_values(files)[machines.primary_host].items():
            (self.directory / name).touch(0o600)
            (self.directory / name).write_text(text)

    def get_own_roles(self) -> tuple[int, list[str]]:
        """Returns this machine's zone index and roles."""
        machines, host = self.machines, self.machines.own_host
        if machines.is_primary:
            return 0, ["agent"]
        if machines.is_client:
            # Object storage is remote in production, so it shares no disk with a keeper.
            return machines.client_hosts.index(host), ["proxy"] + ["blob"] * machines.is_first_client
        return machines.storage_hosts.index(host), ["etcd", "keeper", "pageserver", "controller"]

    def start_nodes(self) -> None:
        machines = self.machines
        zone_index, roles = self.get_own_roles()
        if roles:
            self.start_roles(zone_index, roles)
        node_count = sum(machines.exchange_values(len(roles)).values())

        def count_live_nodes() -> int:
            return sum(node["state"] == "up" for node in json.loads(self.run_cli("status", "--json"))["nodes"])

        if machines.is_primary:
            wait_until(lambda: count_live_nodes() == node_count, f"{node_count} nodes to be up")
        machines.exchange_values()

    def start_roles(self, zone_index: int, roles: list[str]) -> None:
        host = self.machines.own_host
        flags = ["--host", host, "--zone", f"zone-{zone_index + 1}", "--data-dir", self.directory / "data"]
        self.run_cli("configure", *roles, *flags, "--base-port", self.deployment.options.base_port)
        for role in roles:
            settings = {
                key.removeprefix(f"{role}."): value
                for key, value in self.node_settings.items()
                if key.startswith(f"{role}.")
            }
            command = [self.program, "serve", role, "--config", self.directory / f"{role}.toml"]
            command += [f"--{key}={value}" for key, value in settings.items()]
            self.deployment.cleanup.enter_context(
                run_server(self.deployment.options.output / f"{role}.log", *command, env=self.deployment.environment)
            )
