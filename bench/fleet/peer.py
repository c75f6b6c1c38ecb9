"""One PostgreSQL cluster per tenant: a primary and two standbys of which one must confirm, with TLS, behind HAProxy."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.comparison.systems import Deployment
from bench.fleet.deployment import SMALL_TENANT_SETTING, FleetMachines
from bench.support.commands import run_server
from bench.support.postgres import PostgresLauncher, format_haproxy_configuration

SERVER_SETTINGS = dict([SMALL_TENANT_SETTING.split("=")]) | {"synchronous_standby_names": "ANY 1 (*)"}


class PeerFleet:
    """The servers trust every client, so the network must be private."""

    def __init__(self, deployment: Deployment, settings: dict[str, str]) -> None:
        assert isinstance(deployment.machines, FleetMachines)
        self.deployment, self.machines, self.directory = deployment, deployment.machines, deployment.directory
        self.settings = SERVER_SETTINGS | settings
        self.launcher = PostgresLauncher(deployment.options.installation, self.directory, deployment.cleanup)

    def get_host(self, cluster_index: int, member_index: int) -> str:
        """Member 0 is the primary."""
        return self.machines.server_hosts[(cluster_index + member_index) % len(self.machines.server_hosts)]

    def get_port(self, cluster_index: int) -> int:
        """HAProxy listens on the next port."""
        return int(self.deployment.options.base_port) + 2 * cluster_index

    def start_tenants(self, tenant_count: int) -> list[str]:
        """Returns each cluster's URL through this machine's HAProxy."""
        if tenant_count > 500:
            raise ValueError(f"tenant_count={tenant_count} needs more than the 1,000 ports from --base-port")
        for member_index, start_member in enumerate([self.start_primary, self.start_standby, self.start_standby]):
            self.start_members(tenant_count, member_index, start_member)
        if self.machines.own_host in self.machines.proxy_hosts:
            self.start_proxy(tenant_count)
        addresses = (f"{self.machines.own_host}:{self.get_port(index) + 1}" for index in range(tenant_count))
        return [f"postgresql://app@{address}/postgres?sslmode=require" for address in addresses]

    def start_members(self, cluster_count: int, member_index: int, start_member: Callable[[int], None]) -> None:
        indexes = [i for i in range(cluster_count) if self.get_host(i, member_index) == self.machines.own_host]
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(start_member, indexes))
        self.machines.exchange_values()

    def start_primary(self, cluster_index: int) -> None:
        self.launcher.create_primary(str(cluster_index), self.settings, authentication="trust")
        self.launcher.start_server(str(cluster_index), self.get_port(cluster_index))

    def start_standby(self, cluster_index: int) -> None:
        url = f"postgresql://app@{self.get_host(cluster_index, 0)}:{self.get_port(cluster_index)}/postgres"
        slot_name = f"standby{self.machines.hosts.index(self.machines.own_host)}"
        self.launcher.create_standby(str(cluster_index), url, slot_name)
        self.launcher.start_server(str(cluster_index), self.get_port(cluster_index))

    def start_proxy(self, cluster_count: int) -> None:
        ports = enumerate(map(self.get_port, range(cluster_count)))
        targets_by_port = {port + 1: f"{self.get_host(index, 0)}:{port}" for index, port in ports}
        configuration = format_haproxy_configuration(targets_by_port)
        (path := self.directory / "haproxy.cfg").write_text(configuration)
        log_path = self.deployment.options.output / "peer-proxy.log"
        self.deployment.cleanup.enter_context(run_server(log_path, "haproxy", "-f", path))
