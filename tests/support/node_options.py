"""Runs a node of a local cluster with a changed setting."""

import contextlib
import subprocess

from support.cluster import BATON


def spawn_node(cluster, node_id, *options, role=None):
    """Returns the node as a child process, without waiting for its start."""
    arguments = [BATON, "serve", role or node_id.rpartition("-")[0], f"--config=nodes/{node_id}.toml", *options]
    with open(cluster.directory / "logs" / f"{node_id}.log", "a") as log:
        return subprocess.Popen(arguments, cwd=cluster.directory, stderr=log)


@contextlib.contextmanager
def run_node_with_option(cluster, role, node_id, option):
    cluster.stop_node(node_id)
    with spawn_node(cluster, node_id, option, role=role) as process:
        try:
            yield
        finally:
            process.terminate()
