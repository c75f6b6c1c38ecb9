"""A temporary local cluster, and its resource usage."""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from bench.support.commands import REPOSITORY, run_command
from bench.support.launcher import run_local_cluster

TENANT = "storage"
PROGRAM_DIRECTORY = REPOSITORY / "build/release/bin"
WORKLOAD_DIRECTORY = REPOSITORY / "bench/workload"
POSTGRES_DIRECTORY = REPOSITORY / "build/postgres/install/bin"


def run_psql(url: str, *arguments: object) -> str:
    return run_command(POSTGRES_DIRECTORY / "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *arguments, url)


def load_parcels(url: str, parcel_count: int) -> None:
    run_psql(url, "-v", f"parcel_count={parcel_count}", "-v", "seed=0.5", "-f", WORKLOAD_DIRECTORY / "schema.sql")


def run_parcel_workload(url: str, *flags: str) -> Any:
    environment = {**os.environ, "PATH": f"{POSTGRES_DIRECTORY}:{os.environ['PATH']}"}
    return json.loads(run_command(sys.executable, "-m", "bench", "workload.run", url, *flags, env=environment))


def get_directory_usage(directory: Path, excluded_names: frozenset[str] = frozenset()) -> tuple[int, int]:
    """Returns the allocated bytes and the number of the files below directory."""
    size_bytes = file_count = 0
    for parent, _, names in os.walk(directory):
        for name in set(names) - excluded_names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += os.lstat(os.path.join(parent, name)).st_blocks * 512
                file_count += 1
    return size_bytes, file_count


def measure_resident_mb(pids: set[int]) -> float:
    """Returns the proportional set size of the processes `pids` and their children."""
    size_bytes = 0
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.pid in pids or process.ppid() in pids:
                size_bytes += process.memory_full_info().pss
    return size_bytes / 2**20


@dataclass
class LocalCluster:
    baton: Path
    directory: Path

    def run(self, *arguments: object) -> str:
        return run_command(self.baton, "--dir", self.directory, *arguments)

    def get_status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def get_node(self, node_id: str) -> Any:
        return next(node for node in self.get_status()["nodes"] if node["id"] == node_id)

    def is_up(self, node_id: str) -> bool:
        return bool(self.get_node(node_id)["state"] == "up")

    def get_tenant(self) -> Any:
        return next(tenant for tenant in self.get_status()["tenants"] if tenant["name"] == TENANT)

    def create_tenant(self, settings: list[str], *arguments: str) -> None:
        self.run("tenant", "create", TENANT, *arguments, *(f"--set={setting}" for setting in settings))

    def get_url(self, *arguments: str) -> str:
        return self.run("tenant", "url", TENANT, *arguments)

    def get_data_directory(self, node_id: str) -> Path:
        return self.directory / "data" / node_id

    def get_node_usage(self, node: Any) -> dict[str, int]:
        disk_bytes, file_count = get_directory_usage(Path(node["data_dir"]))
        memory_bytes = 0
        if node["pid"]:
            with contextlib.suppress(psutil.NoSuchProcess):
                memory_bytes = psutil.Process(node["pid"]).memory_info().rss
        return {"disk_bytes": disk_bytes, "file_count": file_count, "memory_bytes": memory_bytes}


class Deployment(LocalCluster):
    """A fleet on several machines, whose agents run on this one."""

    def get_node_usage(self, node: Any) -> dict[str, int]:
        return {"disk_bytes": 0, "file_count": 0, "memory_bytes": 0}


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--baton", type=Path, default=PROGRAM_DIRECTORY / "baton", help="the build under test")
    parser.add_argument("--data-parent", type=Path, default=Path("/tmp"), help="where the temporary data goes")
    parser.add_argument("--host", default="127.0.0.1", help="concurrent runs need distinct loopback addresses")
    parser.add_argument("--base-port", type=int, default=26000)
    parser.add_argument("--node-option", action="append", default=[], metavar="ROLE.KEY=VALUE")
    parser.add_argument("--set", action="append", default=[], metavar="PARAMETER=VALUE", help="for Baton's tenant")
    return parser


@contextlib.contextmanager
def make_data_directory(arguments: argparse.Namespace) -> Iterator[Path]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="storage-bench-", dir=arguments.data_parent) as directory:
        Path(directory).chmod(0o755)
        yield Path(directory)


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, *up_arguments: str) -> Iterator[LocalCluster]:
    with make_data_directory(arguments) as directory:
        cluster = LocalCluster(arguments.baton, directory / "cluster")
        node_options = [f"--node-option={option}" for option in arguments.node_option]
        with run_local_cluster(
            cluster.baton, cluster.directory, arguments.host, arguments.base_port, *up_arguments, *node_options
        ):
            yield cluster
