"""The open bugs of page servers that have lost object storage."""

import socket
import subprocess

from support.known_issues import BugOccurred, mark_open_bug
from support.node_options import run_node_with_option


# A slow restart of the owner causes a failover.
@mark_open_bug(is_timing_dependent=True)
def test_follower_replaces_an_owner_that_cannot_reach_object_storage(cluster):
    owner_id = cluster.get_tenant()["pageservers"][0]
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        endpoint = f"http://{cluster.host}:{refusing_socket.getsockname()[1]}"
        with run_node_with_option(cluster, "pageserver", owner_id, f"--object_store.endpoint={endpoint}"):
            cluster.query("CREATE TABLE item AS SELECT 7 AS id")
            try:
                cluster.run("tenant", "flush", "main", timeout=20)
            except subprocess.TimeoutExpired as error:
                raise BugOccurred(error) from error
