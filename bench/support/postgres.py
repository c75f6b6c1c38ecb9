"""Starts PostgreSQL servers without Baton's library, as an unprivileged user and with TLS."""

import contextlib
import os
import shutil
from pathlib import Path

from bench.support.commands import run_command

COMMON_SETTINGS = {
    "listen_addresses": "*",
    "unix_socket_directories": "",
    "ssl": "on",
    "ssl_cert_file": "../server.crt",
    "ssl_key_file": "../server.key",
    "wal_compression": "lz4",
    "default_toast_compression": "lz4",
    "wal_keep_size": "64MB",  # The checkpoint of one base backup would remove the WAL of the other.
}


def format_haproxy_configuration(targets_by_port: dict[int, str], *global_options: str) -> str:
    lines = ["global", "maxconn 4000", *global_options, "defaults", "mode tcp"]
    lines += ["timeout client 30m", "timeout server 30m", "timeout connect 30s"]
    for port, target in targets_by_port.items():
        lines += [f"listen port{port}", f"bind :{port}", f"server primary {target}"]
    return "\n".join(lines) + "\n"


class PostgresLauncher:
    """Each server has a subdirectory of `directory`, and is stopped by `cleanup`."""

    def __init__(self, installation: Path, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory, self.cleanup = directory, cleanup
        self.process_options = {
            "cwd": directory,
            "user": "nobody",
            "group": "nogroup",
            "extra_groups": [],
            "env": {"PATH": os.environ["PATH"]},
        }
        # The servers' user may be unable to read the checkout.
        shutil.copytree(installation / "postgres", directory / "postgres")
        shutil.chown(directory, "nobody")
        arguments = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=peer".split()
        run_command("openssl", *arguments, "-keyout", "server.key", "-out", "server.crt", **self.process_options)
        (directory / "password").write_text("app")

    def run_tool(self, name: str, *arguments: object) -> str:
        return run_command(self.directory / "postgres/bin" / name, *arguments, **self.process_options)

    def create_primary(self, name: str, settings: dict[str, str], authentication: str = "scram-sha-256") -> None:
        """The superuser's name and password are "app"."""
        flags = ("--pwfile=password", "-A", "scram-sha-256", "--no-sync", "--locale=C.UTF-8")
        self.run_tool("initdb", "-D", name, "-U", "app", *flags)
        (self.directory / name / "pg_hba.conf").write_text(f"hostssl all,replication app all {authentication}\n")
        with (self.directory / name / "postgresql.conf").open("a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in (COMMON_SETTINGS | settings).items())

    def create_standby(self, name: str, primary_url: str, slot_name: str) -> None:
        self.run_tool(
            "pg_basebackup", "-d", primary_url, "-D", name, "-R", "-cfast", "--no-sync", "-C", "-S", slot_name
        )

    def start_server(self, name: str, port: int) -> None:
        self.run_tool("pg_ctl", "-s", "-D", name, "-l", f"{name}.log", "-o", f"-p {port}", "-w", "start")
        self.cleanup.callback(self.run_tool, "pg_ctl", "-s", "-D", name, "-m", "immediate", "stop")
