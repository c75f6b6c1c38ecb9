"""A node with a slow, hung or failing disk reports it, and loses its tenants to healthy nodes."""

from support.disks import preload_slow_disk_library, set_write_delay
from support.load import WriteLoad
from support.waiting import wait_until

OPTIONS = {"controller.dead_timeout": "4s", "controller.balance": "false"}


def test_slow_keeper_and_page_server_are_reported_and_replaced(new_cluster, monkeypatch, tmp_path):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start("--keepers=4", "--pageservers=3", node_options=OPTIONS)
    tenant = cluster.wait_for_primary()
    zones = {node["id"]: node["zone"] for node in cluster.list_nodes("keeper")}
    (spare_id,) = set(zones) - set(tenant["keepers"])
    slow_keeper_id = max(tenant["keepers"], key=lambda keeper_id: zones[keeper_id] == zones[spare_id])
    slow_ids = {slow_keeper_id, tenant["pageservers"][0]}

    def is_repaired():
        tenant = cluster.get_tenant()
        return slow_ids.isdisjoint(tenant["keepers"] + tenant["pageservers"]) and tenant["health"] == "ok"

    with WriteLoad(cluster.get_url()) as load:
        for node_id in slow_ids:
            set_write_delay(cluster, node_id, 400)
        wait_until(lambda: f"{slow_keeper_id} has a slow disk" in cluster.get_tenant()["problems"], "the problem")
        wait_until(is_repaired, f"the replacement of {slow_ids}")
        load.wait_for_progress()
    load.check_durability()
    assert all("disk needs over" in cluster.get_node(node_id)["error"] for node_id in slow_ids)


def test_nodes_with_hung_or_failing_disks_give_up_their_roles(new_cluster, monkeypatch, tmp_path):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start("--pageservers=3", node_options=OPTIONS)
    hung_id, failing_id = cluster.wait_for_primary()["pageservers"]
    set_write_delay(cluster, hung_id, 600_000)
    set_write_delay(cluster, failing_id, -1)
    cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100000)")

    wait_until(
        lambda: cluster.get_tenant()["pageservers"][0] not in (hung_id, failing_id), "a healthy owner", timeout=40
    )
    cluster.run("tenant", "flush", "main", timeout=30)

    assert "has not completed a write" in cluster.get_node(hung_id)["error"]
    assert "Input/output error" in cluster.get_node(failing_id)["error"]
    for node_id in (hung_id, failing_id):
        set_write_delay(cluster, node_id, 0)
        wait_until(lambda: "error" not in cluster.get_node(node_id), f"the recovery of {node_id}")
