"""A temporary local cluster for the benchmarks of this directory."""

import argparse
import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build/release"


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory

    def run(self, *arguments: str) -> str:
        command = [str(BUILD_DIRECTORY / "bin/baton"), "--dir", self.directory, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def run_psql(self, *arguments: str) -> str:
        return self.run("psql", "main", "-XqAt", "-v", "ON_ERROR_STOP=1", *arguments)

    def get_status(self) -> tuple[dict[str, int], Any]:
        """Returns the pid of each node and the tenant's status."""
        status = json.loads(self.run("status", "--json"))
        return {node["id"]: node["pid"] for node in status["nodes"]}, status["tenants"][0]


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--directory", help="where the cluster's temporary directory is created")
    parser.add_argument("--base-port", type=int, default=6432)
    parser.add_argument("--set", action="append", default=[], metavar="PARAMETER=VALUE")
    parser.add_argument("--node-option", action="append", default=[], metavar="ROLE.KEY=VALUE")


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="baton-bench-", dir=options.directory) as directory:
        cluster = Cluster(directory)
        cluster.run("up", f"--base-port={options.base_port}", *(f"--node-option={o}" for o in options.node_option))
        try:
            if options.set:
                cluster.run("tenant", "set", "main", *options.set)
                cluster.run("tenant", "swap", "main")
            yield cluster
        finally:
            cluster.run("down")
