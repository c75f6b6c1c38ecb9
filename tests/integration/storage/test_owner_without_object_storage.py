"""Only a shard's owner is cut off from object storage."""

import socket

from support.node_options import run_node_with_option


def test_follower_replaces_an_owner_that_cannot_reach_object_storage(new_cluster):
    cluster = new_cluster
    # The owner's restart must not cause a failover.
    timeouts = {"controller.failover_timeout": "10min", "controller.dead_timeout": "10min"}
    cluster.start(node_options={**timeouts, "controller.balance": "false"})
    cluster.query("CREATE TABLE item AS SELECT 7 AS id")
    cluster.run("tenant", "flush", "main")
    owner_id, follower_id = cluster.get_tenant()["pageservers"]
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        endpoint = f"http://{cluster.host}:{refusing_socket.getsockname()[1]}"
        with run_node_with_option(cluster, "pageserver", owner_id, f"--object_store.endpoint={endpoint}"):
            cluster.query("INSERT INTO item VALUES (8)")
            cluster.run("tenant", "flush", "main", timeout=60)
            assert cluster.get_tenant()["pageservers"] == [follower_id, owner_id]
            assert cluster.query("TABLE item ORDER BY id") == [(7,), (8,)]
