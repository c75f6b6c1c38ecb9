"""Starts a cluster on one machine."""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from bench.support.commands import run_command

# Nodes encrypt their connections only off loopback. This address exists only in a private network namespace.
NAMESPACE_HOST = "198.51.100.1"


def restart_in_network_namespace(*further_arguments: str) -> None:
    """Replaces this process with one that has NAMESPACE_HOST. Needs root."""
    script = f'ip link set lo up && ip address add {NAMESPACE_HOST} dev lo && exec "$@"'
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "sh", *sys.orig_argv, *further_arguments])


@contextlib.contextmanager
def run_local_cluster(
    program: Path, directory: Path, host: str, base_port: int, *flags: str, env: dict[str, str] | None = None
) -> Iterator[None]:
    try:
        run_command(program, "--dir", directory, "up", "--host", host, "--base-port", base_port, *flags, env=env)
        yield
    finally:
        run_command(program, "--dir", directory, "down")
