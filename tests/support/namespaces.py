"""A cluster whose nodes each have a network namespace, so that a test can see and drop their packets."""

import contextlib
import tempfile
from pathlib import Path

import pytest

from faults.deployment import Deployment
from faults.network import CLONE_NEWNET, NamespaceNetwork, call_libc, find_missing_privilege
from faults.schedule import DEFAULT_NODE_COUNTS
from support.cluster_logs import keep_logs

HTTP_ROLES = ("keeper", "pageserver", "agent", "proxy", "controller", "blob")
needs_namespaces = pytest.mark.skipif(bool(find_missing_privilege()), reason="network namespaces are unavailable")


@contextlib.contextmanager
def run_in_namespaces(node_options=None, **node_counts):
    """Yields a running Deployment. Meanwhile this process is in the namespace that routes between the nodes."""
    with contextlib.ExitStack() as stack:
        original_namespace = stack.enter_context(open("/proc/thread-self/ns/net"))
        stack.callback(call_libc, "setns", original_namespace.fileno(), CLONE_NEWNET)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="baton-test-")))
        cluster = Deployment(directory / "cluster", NamespaceNetwork(), {**DEFAULT_NODE_COUNTS, **node_counts})
        stack.enter_context(keep_logs(cluster))
        stack.callback(cluster.stop)
        cluster.start({f"{role}.http_listen": "0.0.0.0:9020" for role in HTTP_ROLES} | (node_options or {}))
        yield cluster


def add_partition(cluster, table, left_ids, right_ids):
    cluster.network.drop_packets(table, [(left_ids, right_ids), (right_ids, left_ids)])
