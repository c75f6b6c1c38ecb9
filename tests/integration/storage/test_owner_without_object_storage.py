"""Only a shard's owner is cut off from object storage."""

import socket
import time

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


def test_balancing_gives_no_shard_to_an_owner_without_object_storage(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.failover_timeout": "10min", "controller.balance_delay": "1s"})
    names = ["first", "second", "third", "fourth"]
    for name in names:
        cluster.create_tenant(name)
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        endpoint = f"http://{cluster.host}:{refusing_socket.getsockname()[1]}"
        with run_node_with_option(cluster, "pageserver", "pageserver-1", f"--object_store.endpoint={endpoint}"):
            for name in ["main", *names]:
                cluster.run("tenant", "flush", name, timeout=60)
            log_offset = len(cluster.read_log("controller-1"))
            observation_seconds = 5
            time.sleep(observation_seconds)
            assert "to pageserver-1, pageserver-2, because" not in cluster.read_log("controller-1")[log_offset:]
