"""Starts the peer: Baton's own server program without its library, with two standbys of which one must confirm.

It has huge pages, recycled WAL segments, TLS on every connection, and HAProxy or PgBouncer on each client machine.
"""

import math
import os
import shutil
from pathlib import Path

from bench.comparison.systems import Deployment
from bench.support.commands import run_command, run_server, run_sql, wait_until

WAL_SEGMENT_BYTES = 16 * 2**20
HUGE_PAGE_COUNT_PATH = Path("/proc/sys/vm/nr_hugepages")
PGBOUNCER_PROCESS_COUNT = 12
SERVER_CONFIGURATION = """
listen_addresses = '*'
unix_socket_directories = ''
ssl = on
max_connections = 1500
shared_buffers = 4GB
wal_buffers = 64MB
wal_compression = lz4
wal_keep_size = 256MB
max_wal_size = {wal_mb}MB
min_wal_size = {wal_mb}MB
"""
CEILING_SETTINGS = {"fsync": "off", "full_page_writes": "off"}
HAPROXY_CONFIGURATION = """
global
  maxconn 4000
  nbthread 6
defaults
  mode tcp
  timeout client 30m
  timeout server 30m
  timeout connect 30s
listen primary
  bind :{port}
  server primary {primary_host}:{primary_port}
"""
PGBOUNCER_CONFIGURATION = """
[databases]
postgres = host={primary_host} port={primary_port}
[pgbouncer]
listen_addr = 0.0.0.0
listen_port = {port}
listen_backlog = 4096
so_reuseport = 1
unix_socket_dir =
pool_mode = transaction
max_prepared_statements = 200
max_client_conn = 4000
default_pool_size = {pool_size}
auth_type = scram-sha-256
auth_file = users
client_tls_sslmode = require
client_tls_key_file = server.key
client_tls_cert_file = server.crt
server_tls_sslmode = require
log_connections = 0
log_disconnections = 0
"""


class PeerSystem:
    """With `is_ceiling`, the server has no standby and no durability."""

    def __init__(self, deployment: Deployment, settings: dict[str, str], is_ceiling: bool) -> None:
        self.deployment, self.machines, self.directory = deployment, deployment.machines, deployment.directory
        self.pool_size = int(settings.pop("pool_size", 0))
        self.settings = {"huge_pages": "on", **(CEILING_SETTINGS if is_ceiling else {}), **settings}
        self.standby_hosts = [] if is_ceiling else self.machines.storage_hosts[1:]
        self.primary_port = deployment.options.base_port + 1
        self.primary_url = f"postgresql://app:app@{self.machines.primary_host}:{self.primary_port}/postgres"
        self.process_options = {
            "cwd": self.directory,
            "user": "nobody",
            "group": "nogroup",
            "extra_groups": [],
            "env": deployment.environment,
        }

    def run_tool(self, name: str, *arguments: object) -> str:
        return run_command(self.directory / "postgres/bin" / name, *arguments, **self.process_options)

    def start_system(self) -> str:
        """Returns the URL for this machine's clients."""
        self.start_servers()
        url = self.deployment.make_url("app:app", "postgres")
        if self.machines.is_client:
            self.start_proxy()
            wait_until(lambda: run_sql(url, "-c", "SELECT 1"), "the peer's proxy")
        return url

    def start_servers(self) -> None:
        # The server's user may be unable to read the checkout.
        shutil.copytree(self.deployment.options.installation / "postgres", self.directory / "postgres")
        shutil.chown(self.directory, "nobody")
        arguments = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=peer".split()
        run_command("openssl", *arguments, "-keyout", "server.key", "-out", "server.crt", **self.process_options)
        if self.machines.is_primary:
            self.create_primary()
            self.start_server("primary", self.primary_port)
        self.machines.exchange_values()
        for index, host in enumerate(self.standby_hosts, 1):
            if host == self.machines.own_host:
                name = f"standby{index}"
                self.run_tool("pg_basebackup", "-d", self.primary_url, "-D", name, "-R", "-c", "fast", "-C", "-S", name)
                self.start_server(name, self.primary_port + index)
        self.machines.exchange_values()
        if self.machines.is_primary and self.standby_hosts:
            statement = "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'"
            run_sql(self.primary_url, "-c", statement, "-c", "SELECT pg_reload_conf()")

    def get_primary_pid(self) -> int:
        return int((self.directory / "primary/postmaster.pid").read_text().split()[0])

    def create_primary(self) -> None:
        (self.directory / "password").write_text("app")
        self.run_tool(
            "initdb", "-D", "primary", "-U", "app", "--pwfile=password", "-A", "scram-sha-256", "--locale=C.UTF-8"
        )
        (self.directory / "primary/pg_hba.conf").write_text("hostssl all,replication app all scram-sha-256\n")
        settings = {"ssl_cert_file": "../server.crt", "ssl_key_file": "../server.key", **self.settings}
        with (self.directory / "primary/postgresql.conf").open("a") as file:
            file.write(SERVER_CONFIGURATION.format(wal_mb=self.deployment.options.peer_wal_mb))
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start_server(self, name: str, port: int) -> None:
        self.preallocate_wal(self.directory / name / "pg_wal")
        if self.settings["huge_pages"] != "off":
            page_count = int(self.run_tool("postgres", "-D", name, "-C", "shared_memory_size_in_huge_pages"))
            previous_page_count = HUGE_PAGE_COUNT_PATH.read_text()
            self.deployment.cleanup.callback(HUGE_PAGE_COUNT_PATH.write_text, previous_page_count)
            HUGE_PAGE_COUNT_PATH.write_text(str(int(previous_page_count) + page_count))
        self.deployment.cleanup.callback(shutil.copy, self.directory / f"{name}.log", self.deployment.options.output)
        self.run_tool("pg_ctl", "-s", "-D", name, "-l", f"{name}.log", "-o", f"-p {port}", "-w", "start")
        self.deployment.cleanup.callback(self.run_tool, "pg_ctl", "-s", "-D", name, "-m", "immediate", "stop")

    def preallocate_wal(self, wal_directory: Path) -> None:
        """A server in steady state recycles its segments; creating them under load would inflate its p99."""
        for number in range(1, 1 + self.deployment.options.peer_wal_mb * 2**20 // WAL_SEGMENT_BYTES):
            if not (path := wal_directory / f"{1:08X}{number // 256:08X}{number % 256:08X}").exists():
                with path.open("wb") as file:
                    file.write(bytes(WAL_SEGMENT_BYTES))
                    os.fchown(file.fileno(), wal_directory.stat().st_uid, -1)

    def start_proxy(self) -> None:
        options = self.deployment.options
        template = PGBOUNCER_CONFIGURATION if self.pool_size else HAPROXY_CONFIGURATION
        configuration = template.format(
            port=options.base_port,
            primary_host=self.machines.primary_host,
            primary_port=self.primary_port,
            pool_size=math.ceil(self.pool_size / PGBOUNCER_PROCESS_COUNT),
        )
        (self.directory / "proxy.conf").write_text(configuration)
        (self.directory / "users").write_text('"app" "app"\n')
        commands = [["haproxy", "-f", "proxy.conf"]]
        if self.pool_size:
            commands = [["pgbouncer", "proxy.conf"]] * (PGBOUNCER_PROCESS_COUNT // len(self.machines.client_hosts))
        for command in commands:
            self.deployment.cleanup.enter_context(
                run_server(options.output / "peer-proxy.log", *command, **self.process_options)
            )
