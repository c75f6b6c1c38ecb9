"""Runs a node of a local cluster with a changed setting."""

import contextlib
import subprocess

from support.cluster import BATON


@contextlib.contextmanager
def run_node_with_option(cluster, role, node_id, option):
    cluster.stop_node(node_id)
    arguments = [BATON, "serve", role, f"--config=nodes/{node_id}.toml", option]
    with open(cluster.directory / "logs" / f"{node_id}.log", "a") as log:
        with subprocess.Popen(arguments, cwd=cluster.directory, stderr=log) as process:
            try:
                yield
            finally:
                process.terminate()
