"""Two page servers read a sharded tenant's log and pass each shard its share. Neither is required for that."""

from support.load import WriteLoad
from support.monitoring import get_http_addresses, list_metric_values
from support.page_store import SMALL_CACHE_SETTINGS, create_items, get_digest, update_items
from support.shards import separate_shards
from support.storage import check_verified_pages, freeze_pageservers, wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "wide"


def sum_metric(addresses, name):
    return sum(list_metric_values(addresses, f"baton_pageserver_{name}"))


def get_wal_bytes(cluster):
    return int(cluster.query("SELECT pg_current_wal_lsn() - '0/0'", name=TENANT)[0][0])


def test_256_shards_share_their_reads_of_the_log(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", 6)
    cluster.create_tenant(TENANT, "--shards", 256, settings=SMALL_CACHE_SETTINGS)
    addresses = [address for node_id, address in get_http_addresses(cluster).items() if "pageserver" in node_id]
    start_bytes = get_wal_bytes(cluster)

    create_items(cluster, TENANT, 60_000)
    update_items(cluster, TENANT, "id % 20 = 0")
    expected = get_digest(cluster, TENANT)

    wal_bytes = get_wal_bytes(cluster) - start_bytes
    # A page server that falls 2 s behind reads the log itself.
    assert wal_bytes < sum_metric(addresses, "feed_read_bytes_total") < 2 * len(addresses) * wal_bytes
    assert wal_bytes / 2 < sum_metric(addresses, "distributed_bytes_total")
    # Each of the 512 copies also receives every change of a relation's size.
    assert wal_bytes < sum_metric(addresses, "ingested_bytes_total") < 10 * wal_bytes
    cluster.run("tenant", "branch", TENANT, "copy")
    assert get_digest(cluster, "copy") == expected
    cluster.swap(TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_shard_ingests_without_its_distributors_and_returns_to_them(new_cluster):
    cluster = new_cluster
    cluster.start(
        "--pageservers",
        4,
        node_options={
            "controller.failover_timeout": "1h",
            "controller.dead_timeout": "1h",
            "controller.balance": "false",
        },
    )
    cluster.create_tenant(TENANT, "--shards", 2, settings={"baton.verify_pages": "on", "autovacuum": "off"})
    distributor_ids, other_ids = separate_shards(cluster, TENANT)
    addresses = [get_http_addresses(cluster)[node_id] for node_id in other_ids]
    create_items(cluster, TENANT, 20_000)

    with cluster.connect(TENANT, admin=True) as connection:
        # The session is pinned to one backend, which then writes WAL without reading a page.
        connection.execute("CREATE TEMPORARY TABLE pin ()")

        def write_until_growth(metric_name, size_bytes=2000):
            limits = [sum_metric([address], metric_name) + size_bytes for address in addresses]

            def has_grown():
                connection.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 500000))", prepare=False)
                return all(sum_metric([address], metric_name) > limit for address, limit in zip(addresses, limits))

            wait_until(has_grown, f"the growth of {metric_name}")

        write_until_growth("distributed_bytes_total")
        with freeze_pageservers(cluster, distributor_ids[:1]):
            write_until_growth("distributed_bytes_total")
            cluster.kill_node(distributor_ids[1])
            write_until_growth("feed_read_bytes_total", 2_000_000)
        cluster.start_node(distributor_ids[1])
        write_until_growth("distributed_bytes_total")

    with WriteLoad(cluster.get_url(TENANT), client_count=2) as load:
        for node_id in (other_ids[0], distributor_ids[0]):
            cluster.kill_node(node_id, wipe=True)
            update_items(cluster, TENANT, "id % 10 = 0")
            cluster.start_node(node_id)
    check_verified_pages(cluster, TENANT, min_page_count=2000)
    expected = get_digest(cluster, TENANT)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    load.check_durability()
