"""Slow page servers delay the first write after a crash by seconds, however much was written before it."""

import time

import psycopg
import pytest

from support.storage import slow_down_pageservers
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10
LOAD = "INSERT INTO item SELECT id, 'parcel' FROM (SELECT generate_series(1, %s) AS id)"


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start(node_options={"controller.balance": "false"})
    new_cluster.query(
        "CREATE TABLE probe (id int); CREATE TABLE item (id int, note text) WITH (autovacuum_enabled = off)"
    )
    return new_cluster


def check_recovery_time(cluster):
    start_time = time.monotonic()
    cluster.wait_for_primary(above_term=cluster.kill_primary())
    cluster.query("INSERT INTO probe VALUES (1)")
    assert time.monotonic() - start_time < RECOVERY_LIMIT_SECONDS


def test_bulk_load_stays_seconds_ahead_of_slow_page_servers(cluster):
    with slow_down_pageservers(cluster, cluster.get_tenant()["pageservers"]):
        with cluster.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET statement_timeout = '6s'")
            connection.execute(LOAD, [10**9])
        check_recovery_time(cluster)


@pytest.mark.parametrize("slow_rank", [0, 1], ids=["owner", "follower"])
def test_slow_page_server_skips_ahead_when_the_fast_one_is_lost(cluster, slow_rank):
    node_ids = cluster.get_tenant()["pageservers"]
    fast_node_id = node_ids[1 - slow_rank]
    with slow_down_pageservers(cluster, [node_ids[slow_rank]]):
        cluster.query(LOAD, [4_000_000])
        wait_until(lambda: cluster.get_tenant()["pageservers"][0] == fast_node_id, f"{fast_node_id} to own", timeout=15)
        cluster.run("tenant", "flush", "main")
        cluster.kill_node(fast_node_id, wipe=True)
        check_recovery_time(cluster)

    assert cluster.query("SELECT count(*) FROM item") == [(4_000_000,)]
