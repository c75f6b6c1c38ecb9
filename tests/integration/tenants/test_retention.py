"""Points that are within a tenant's retention, although a page server's own view differs."""

import time

import psycopg

from support.control_plane import disconnect_from_etcd
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import SMALL_LAYER_OPTIONS
from support.waiting import wait_until

# Several times the retention and the page servers' grace period for readers.
EXPIRY_SECONDS = 6


def insert_filler(connection, table):
    deadline = time.monotonic() + EXPIRY_SECONDS
    while time.monotonic() < deadline:
        connection.execute(f"INSERT INTO {table} SELECT repeat('x', 500) FROM generate_series(1, 2500)")
        time.sleep(0.3)


def test_page_server_without_etcd_expires_no_history(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=SMALL_LAYER_OPTIONS)
    url = create_item_tenant(cluster, "depot", "--retention=1s")
    run_sql(url, "CREATE TABLE filler (content text)")
    # A cached catalog that has this later tenant has the first one in state ACTIVE.
    cluster.create_tenant("marker", "--no-start")
    for node in cluster.list_nodes("pageserver"):
        path = cluster.directory / "data" / node["id"] / "catalog.cache"
        wait_until(lambda: b"marker" in path.read_bytes(), "the cached catalog")
    with disconnect_from_etcd(cluster, ["pageserver"]) as reconnect:
        cluster.run("tenant", "set", "depot", "--retention=7d")
        branch_time = insert_item(url, 1)
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("DELETE FROM item")
            insert_filler(connection, "filler")
        reconnect()
    cluster.run("tenant", "branch", "depot", "copy", "--at", branch_time)
    assert list_items(cluster.get_url("copy")) == [1]


def test_branch_at_a_time_starts_above_the_cutoff_of_every_shard(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=SMALL_LAYER_OPTIONS)
    url = create_item_tenant(cluster, "depot", "--shards=2", "--retention=2s", "--set=autovacuum=off")
    for index in range(100):
        table = f"filler{index}"
        run_sql(url, f"CREATE TABLE {table} (content text)")
        # As get_shard_index in src/common/page_key.cc.
        if run_sql(url, f"SELECT pg_relation_filenode('{table}')") * 0x9E3779B97F4A7C15 >> 32 & 1:
            break
    insert_item(url, 1)
    cluster.run("tenant", "flush", "depot")
    with psycopg.connect(url) as open_transaction:
        insert_filler(open_transaction, table)
        # The cutoffs stay where they are, however long the command takes.
        cluster.run("tenant", "set", "depot", "--retention=1h")
        cluster.run("tenant", "flush", "depot")
        branch_time = run_sql(url, "SELECT clock_timestamp()::text")
        cluster.run("tenant", "branch", "depot", "copy", "--at", branch_time)
    assert list_items(cluster.get_url("copy")) == [1]
