"""Starts Baton, the peer or the ceiling with the same shared_buffers."""

import argparse
import contextlib
import os
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.support.cluster import TENANT, WORKLOAD_DIRECTORY, make_data_directory, run_psql, start_cluster
from bench.support.commands import REPOSITORY, run_command

STOCK_DIRECTORY = REPOSITORY / "build/postgres-stock/install/bin"


@dataclass
class System:
    url: str
    directory: Path
    # Completes pending background work, then empties shared_buffers.
    restart: Callable[[], None]

    def evict_files(self) -> None:
        """Removes the system's files from the kernel's page cache."""
        os.sync()
        for parent, _, names in os.walk(self.directory):
            for name in names:
                with contextlib.suppress(OSError), open(os.path.join(parent, name), "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def start_baton(arguments: argparse.Namespace, settings: list[str]) -> Iterator[System]:
    arguments.node_option.append("agent.prewarm_workers=0")
    with start_cluster(arguments) as cluster:
        cluster.create_tenant([*settings, *arguments.set])
        url = cluster.get_url("--admin") + "?sslmode=disable"

        def restart() -> None:
            cluster.run("tenant", "flush", TENANT)
            cluster.run("tenant", "swap", TENANT)
            run_psql(url, "-c", "SELECT")

        yield System(url, cluster.directory, restart)


@contextlib.contextmanager
def start_stock(arguments: argparse.Namespace, settings: list[str], mode: str) -> Iterator[System]:
    path = f"{STOCK_DIRECTORY}:{os.environ['PATH']}:/usr/sbin"
    environment = {**os.environ, "PATH": path, "PEER_PORT": str(arguments.base_port), "PEER_WAL_MB": "2500"}
    as_postgres = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] * (os.geteuid() == 0)
    with make_data_directory(arguments) as parent:
        directory = parent / mode

        def restart() -> None:
            files = ["-D", directory / "primary", "-l", directory / "primary.log"]
            run_command(*as_postgres, "pg_ctl", *files, "-w", "restart", env=environment, cwd=directory)
            run_psql(url, "-c", "SELECT pg_current_xact_id()")

        try:
            url = run_command(WORKLOAD_DIRECTORY / "peer", "start", directory, mode, env=environment)
            for setting in settings:
                run_psql(url, "-c", re.sub("(.*?)=(.*)", r"ALTER SYSTEM SET \1 = '\2'", setting))
            restart()
            yield System(url, directory, restart)
        finally:
            run_command(WORKLOAD_DIRECTORY / "peer", "stop", directory, env=environment)


def start_system(
    name: str, arguments: argparse.Namespace, settings: list[str]
) -> contextlib.AbstractContextManager[System]:
    if name == "baton":
        return start_baton(arguments, settings)
    return start_stock(arguments, settings, {"peer": "replicated", "ceiling": "ceiling"}[name])
