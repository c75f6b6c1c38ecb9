"""A tenant is split while some of its nodes cannot reach etcd."""

from support.control_plane import disconnect_from_etcd
from support.page_store import (
    SMALL_CACHE_SETTINGS,
    create_items,
    get_digest,
    get_timeline,
    list_objects,
    update_items,
    wait_for_log_line,
)
from support.waiting import wait_until

TENANT = "shop"


def create_cached_tenant(cluster, role):
    cluster.create_tenant(TENANT, settings=SMALL_CACHE_SETTINGS)
    create_items(cluster, TENANT, 10_000)
    # A cached catalog that has this later tenant has the first one in state ACTIVE.
    cluster.create_tenant("marker", "--no-start")
    for node in cluster.list_nodes(role):
        path = cluster.directory / "data" / node["id"] / "catalog.cache"
        wait_until(lambda: b"marker" in path.read_bytes(), "the cached catalog")


def test_page_servers_without_etcd_serve_the_new_shards(cluster):
    create_cached_tenant(cluster, "pageserver")
    expected = get_digest(cluster, TENANT)
    with disconnect_from_etcd(cluster, ["pageserver"]) as reconnect:
        cluster.run("tenant", "split", TENANT)
        timeline = get_timeline(cluster, TENANT)

        def has_read_new_shard():
            assert get_digest(cluster, TENANT) == expected
            node_ids = cluster.get_tenant(TENANT)["pageservers"]
            return any(f"attached {timeline}/shard-1-2" in cluster.read_log(node_id) for node_id in node_ids)

        wait_until(has_read_new_shard, "a read from a new shard")
        update_items(cluster, TENANT)
        expected = get_digest(cluster, TENANT)
        reconnect()
    cluster.run("tenant", "flush", TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_previous_shards_remain_until_the_agents_know_of_the_split(cluster):
    create_cached_tenant(cluster, "agent")
    expected, timeline = get_digest(cluster, TENANT), get_timeline(cluster, TENANT)
    with disconnect_from_etcd(cluster, ["agent"]) as reconnect:
        cluster.run("tenant", "split", TENANT)
        wait_for_log_line(cluster, "controller-1", "may still read the shards of shard_count=1", timeout=90)
        assert get_digest(cluster, TENANT) == expected
        reconnect()
    wait_until(lambda: not list_objects(cluster, f"{timeline}/shard-0-1/manifest"), "the retirement of the shard")
    assert get_digest(cluster, TENANT) == expected
