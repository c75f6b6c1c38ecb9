"""Slow page servers delay the first write after a crash by seconds, however much was written before it."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.disks import fill_disk, mount_small_disks
from support.storage import freeze_pageservers, get_value, slow_down_pageservers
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


@pytest.mark.parametrize(("separator", "max_backlog_mib"), [("", 26), ("COMMIT;", 42)], ids=["bulk", "small"])
def test_sudden_stall_of_page_servers_leaves_a_bounded_backlog(cluster, separator, max_backlog_mib):
    record = f"pg_logical_emit_message(true, 'p', repeat('{'x' * 100}', 1500))"
    with cluster.connect(admin=True) as writer, cluster.connect() as observer, ThreadPoolExecutor() as executor:

        def get_position_mib():
            return get_value(observer, "SELECT pg_current_wal_insert_lsn() - '0/0'") / 2**20

        start_mib = get_position_mib()
        executor.submit(writer.execute, f"DO $$ BEGIN LOOP PERFORM {record}; {separator} END LOOP; END $$")
        try:
            wait_until(lambda: get_position_mib() > start_mib + 150, "the load to reach its full rate")
            with freeze_pageservers(cluster):
                start_mib = get_position_mib()
                time.sleep(2)
                assert get_position_mib() - start_mib < max_backlog_mib
        finally:
            writer.cancel()


def test_swap_does_not_wait_for_the_disks_of_page_servers(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"pageserver.memtable_size": "1MB"})
    cluster.query("CREATE TABLE probe (id int); CREATE TABLE item (id int, note text)")
    with mount_small_disks(cluster, dict.fromkeys(cluster.get_tenant()["pageservers"], 64), tmp_path) as mount_points:
        cluster.swap()
        for mount_point in mount_points.values():
            fill_disk(mount_point)
        cluster.query(LOAD, [150_000])
        check_recovery_time(cluster)
