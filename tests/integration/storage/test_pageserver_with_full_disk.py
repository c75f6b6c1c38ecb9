"""A page server that cannot write layers gives up its shards."""

from support.disks import fill_disk, mount_small_disks
from support.page_store import create_items, get_digest, repeat_in_background
from support.waiting import wait_until


def test_follower_takes_over_from_an_owner_with_a_full_disk(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"controller.balance": "false", "controller.failover_timeout": "3s"})
    owner_id, follower_id = cluster.get_tenant()["pageservers"]
    cluster.stop_node("controller-1")
    with mount_small_disks(cluster, {owner_id: 64}, tmp_path) as mount_points:
        cluster.start_node("controller-1")
        filler_path = fill_disk(mount_points[owner_id])
        # The filler also takes the space that the page server's evictions free.
        with repeat_in_background(lambda: fill_disk(mount_points[owner_id])):
            create_items(cluster, "main", 20_000)
            expected = get_digest(cluster, "main")

            cluster.run("tenant", "flush", "main", timeout=90)

            assert cluster.get_tenant()["pageservers"][0] == follower_id
            assert "its disk is full" in cluster.get_node(owner_id)["error"]
        filler_path.unlink()
        wait_until(lambda: not cluster.get_node(owner_id).get("error"), f"{owner_id} to recover")
        assert get_digest(cluster, "main") == expected


def test_spare_replaces_a_full_pageserver_only_after_an_object_storage_outage(new_cluster, tmp_path):
    def get_pageserver_ids():
        return set(cluster.get_tenant()["pageservers"])

    def fill_disks():
        for mount_point in mount_points.values():
            fill_disk(mount_point)

    def has_controller_decided():
        return "keeps the shard until" in cluster.read_log("controller-1") or get_pageserver_ids() != node_ids

    cluster = new_cluster
    options = {"controller.balance": "false", "controller.failover_timeout": "3s", "pageserver.seal_interval": "1s"}
    cluster.start("--pageservers=3", node_options=options)
    node_ids = get_pageserver_ids()
    cluster.stop_node("controller-1")
    with mount_small_disks(cluster, dict.fromkeys(node_ids, 64), tmp_path) as mount_points:
        fill_disks()
        # The fillers also take the space that the page servers' evictions free.
        with repeat_in_background(fill_disks):
            create_items(cluster, "main", 20_000)
            expected = get_digest(cluster, "main")
            wait_until(lambda: all(cluster.get_node(node_id).get("error") for node_id in node_ids), "the health errors")
            cluster.run("blob", "fault", "--outage")
            cluster.start_node("controller-1")

            wait_until(has_controller_decided, "the controller's decision")

            assert get_pageserver_ids() == node_ids
            cluster.run("blob", "fault", "--clear")
            wait_until(lambda: get_pageserver_ids() != node_ids, "the replacement")
            cluster.swap()
            assert get_digest(cluster, "main") == expected


def test_spare_replaces_a_full_pageserver_while_the_bucket_refuses_writes(new_cluster, tmp_path):
    def fill_disks():
        for mount_point in mount_points.values():
            fill_disk(mount_point)

    cluster = new_cluster
    options = {"controller.balance": "false", "controller.failover_timeout": "3s", "pageserver.seal_interval": "1s"}
    cluster.start("--pageservers=3", node_options=options)
    node_ids = set(cluster.get_tenant()["pageservers"])
    cluster.stop_node("controller-1")
    with mount_small_disks(cluster, {"blob-1": 128} | dict.fromkeys(node_ids, 64), tmp_path) as mount_points:
        fill_disks()
        # The fillers also take the space that the page servers' evictions free.
        with repeat_in_background(fill_disks):
            create_items(cluster, "main", 20_000)
            expected = get_digest(cluster, "main")
            wait_until(lambda: all(cluster.get_node(node_id).get("error") for node_id in node_ids), "the health errors")
            cluster.start_node("controller-1")

            wait_until(lambda: set(cluster.get_tenant()["pageservers"]) != node_ids, "the replacement")

            cluster.swap()
            assert get_digest(cluster, "main") == expected
