"""Settings whose default protects data or tenants, and an etcd that exceeds its quota."""

import os

from support.control_plane import call_etcd, encode_base64
from support.monitoring import get_http_addresses, send_request
from support.waiting import wait_until


def restart_with_default(cluster, node_id, key):
    """Removes a key that `baton up` has set and a deployment does not."""
    cluster.stop_node(node_id)
    path = cluster.directory / f"nodes/{node_id}.toml"
    path.write_text("".join(line for line in path.read_text().splitlines(True) if not line.startswith(key)))
    cluster.start_node(node_id)
    cluster.wait_until_up(node_id)


def test_metrics_and_console_need_the_token_on_loopback_by_default(cluster):
    restart_with_default(cluster, "controller-1", "http_requires_token")
    address = get_http_addresses(cluster)["controller-1"]
    assert [send_request(address, path)[0] for path in ("/metrics", "/", "/health")] == [401, 401, 200]


def test_fewer_than_three_keepers_are_refused_unless_requested(new_cluster):
    new_cluster.start("--keepers", 2)
    new_cluster.create_tenant("requested")

    restart_with_default(new_cluster, "controller-1", "min_keepers")

    for command in (["create", "refused"], ["branch", "main", "refused"]):
        result = new_cluster.run("tenant", *command, check=False)
        assert (result.returncode, "on 2 keepers, fewer than min_keepers=3" in result.stderr) == (1, True)


def test_full_etcd_is_reported_and_repaired(new_cluster):
    new_cluster.start(node_options={"etcd-1.quota": "4MB"})
    new_cluster.stop_node("controller-1")
    request = {"key": encode_base64("history"), "value": encode_base64(os.urandom(100_000).hex())}
    wait_until(
        lambda: "space exceeded" in call_etcd(new_cluster, "kv/put", request).get("message", ""), "etcd to be full"
    )

    new_cluster.start_node("controller-1")

    wait_until(lambda: "alarms" not in call_etcd(new_cluster, "maintenance/alarm", {}), "the alarm to be cleared")
    new_cluster.create_tenant("depot")
    assert "NOSPACE" in new_cluster.read_log("controller-1")
    assert "cannot release" not in new_cluster.read_log("controller-1")
    assert "baton_controller_etcd_full_total 1" in str(
        send_request(get_http_addresses(new_cluster)["controller-1"], "/metrics")
    )
