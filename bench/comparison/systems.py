"""Starts Baton in a reference deployment, with default settings and TLS."""

import argparse
import contextlib
import json
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from bench.support.commands import run_command, run_server, wait_until
from bench.support.launcher import run_local_cluster
from bench.support.machines import Machines

BLOB_KEYS = 'access_key = "benchmark"\nsecret_key = "{key}"\n'
SITE = '[object_store]\nendpoint = "https://{host}:{port}"\nbucket = "baton"\n' + BLOB_KEYS + "[blob]\n" + BLOB_KEYS
TENANT_FLAGS = ("memory", "retention", "shards")


@dataclass
class Deployment:
    """One system's processes and files on this machine."""

    machines: Machines
    directory: Path
    options: argparse.Namespace
    cleanup: contextlib.ExitStack

    def make_url(self, user_and_password: str, database: str) -> str:
        """Each client machine connects to its own proxy."""
        address = f"{self.machines.own_host}:{self.options.base_port}"
        return f"postgresql://{user_and_password}@{address}/{database}?sslmode=require"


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

    def get_postmaster_id(self) -> int:
        return int(json.loads(self.run_cli("status", "--json"))["tenants"][0]["primary"]["pid"])

    def start_system(self) -> str:
        """Returns the URL for this machine's clients."""
        if len(self.machines.hosts) == 1:
            flags = [f"--node-option={key}={value}" for key, value in self.node_settings.items()]
            address = self.machines.own_host, self.deployment.options.base_port
            self.deployment.cleanup.enter_context(run_local_cluster(self.program, self.directory, *address, *flags))
        else:
            self.distribute_credentials()
            self.start_nodes()
        url = ""
        if self.machines.is_primary:
            self.run_cli("tenant", "create", "parcels", *self.tenant_flags)
            url = self.run_cli("tenant", "url", "parcels")
        url = self.machines.exchange_values(url)[self.machines.primary_host]
        return self.deployment.make_url(urlsplit(url).netloc.split("@")[0], "parcels")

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
        if host in machines.agent_hosts:
            return machines.agent_hosts.index(host), ["agent"]
        if machines.is_client:
            # Object storage is remote in production, so it shares no disk with a keeper.
            return machines.client_hosts.index(host), ["proxy"] + ["blob"] * machines.is_first_client
        return machines.storage_hosts.index(host), ["etcd", "keeper", "pageserver", "controller"]

    def start_nodes(self) -> None:
        machines, host = self.machines, self.machines.own_host
        zone_index, roles = self.get_own_roles()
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
            self.start_server(role, command)
        node_count = sum(machines.exchange_values(len(roles)).values())

        def count_live_nodes() -> int:
            return sum(node["state"] == "up" for node in json.loads(self.run_cli("status", "--json"))["nodes"])

        if machines.is_primary:
            wait_until(lambda: count_live_nodes() == node_count, f"{node_count} nodes to be up")

    def start_server(self, role: str, command: list[object]) -> None:
        self.deployment.cleanup.enter_context(run_server(self.deployment.options.output / f"{role}.log", *command))
