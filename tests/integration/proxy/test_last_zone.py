"""A proxy that reaches no other zone serves the tenants whose keeper quorum is in its own."""

from support.monitoring import get_http_addresses, send_request
from support.storage import get_value
from support.waiting import wait_until


def test_proxy_serves_a_tenant_with_two_keepers_in_its_zone(new_cluster):
    cluster = new_cluster
    cluster.start("--keepers=4", "--proxies=2")
    cluster.run("node", "drain", "keeper-3")
    wait_until(lambda: sorted(cluster.get_tenant()["keepers"]) == ["keeper-1", "keeper-2", "keeper-4"], "the drain")
    cluster.query("CREATE TABLE item (id int)")
    cluster.run("tenant", "swap", "main", "--agent=agent-1")
    address = get_http_addresses(cluster)["proxy-1"]

    for node_id in ("keeper-3", "keeper-2", "agent-2", "proxy-2"):
        cluster.kill_node(node_id)
    wait_until(lambda: "cut off from the other zones" in cluster.read_log("proxy-1"), "the proxy to notice")

    with cluster.connect(host=cluster.host, port=cluster.base_port) as connection:
        assert get_value(connection, "INSERT INTO item VALUES (1) RETURNING id") == 1
    assert send_request(address, "/health")[0] == 200

    cluster.kill_node("keeper-4")
    wait_until(lambda: send_request(address, "/health")[0] == 503, "the proxy to be unhealthy")
