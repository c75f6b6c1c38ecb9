"""Slow page servers delay the first write after a crash by seconds, however much was written before it."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.computes import pin_backend
from support.monitoring import get_http_addresses, list_metric_values
from support.page_store import get_timeline, list_objects
from support.processes import kill_trees
from support.shards import separate_shards
from support.storage import freeze_pageservers, get_value, slow_down_pageservers, slow_down_processes
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10
# What a page server at 1 MiB/s ingests within that limit, less 2 s for the start.
MAX_BACKLOG_MIB = 8
# kMaxReplayBytes of compute/log/write_rate.cc.
MAX_REPLAY_MIB = 64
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


def test_swap_does_not_wait_for_the_backlog_of_other_tenants(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.balance": "false", "pageserver.ingest_threads": 1})
    names = ["main"] + [f"loader{index}" for index in range(7)]
    for name in names[1:]:
        cluster.create_tenant(name, settings={"shared_buffers": "128MB"})
    addresses = get_http_addresses(cluster)

    def try_read_ingested_bytes(node_id):
        with contextlib.suppress(AssertionError):  # A slow page server can exceed the timeout of its /metrics handler.
            return sum(list_metric_values([addresses[node_id]], "baton_pageserver_ingested_bytes_total"))

    # Without uploads, pageserver-2 cannot skip any of its backlog.
    cluster.run("blob", "fault", "--outage")
    slow_pid, tenant = cluster.get_node("pageserver-2")["pid"], cluster.wait_for_primary()
    os.kill(slow_pid, signal.SIGSTOP)
    statement = "CREATE TABLE item AS SELECT generate_series(1, 250000)"
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: cluster.query(statement, name=name), names))
    backlog_bytes = wait_until(lambda: try_read_ingested_bytes("pageserver-1"), "the metrics of pageserver-1")
    cluster.kill_node("pageserver-1")

    with slow_down_processes([slow_pid]):
        kill_trees([tenant["primary"]["pid"]])
        cluster.wait_for_primary(above_term=tenant["term"], timeout=120)
        assert wait_until(lambda: try_read_ingested_bytes("pageserver-2"), "the metrics") < 0.6 * backlog_bytes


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


def get_position_mib(connection):
    return get_value(connection, "SELECT pg_current_wal_insert_lsn() - '0/0'") / 2**20


@contextlib.contextmanager
def write_wal_continuously(cluster):
    statement = "DO $$ BEGIN LOOP PERFORM pg_logical_emit_message(true, 'p', repeat(md5('x'), 5000)); END LOOP; END $$"
    with cluster.connect(admin=True) as writer, ThreadPoolExecutor() as executor:
        result = executor.submit(writer.execute, statement)
        try:
            yield
        finally:
            wait_until(lambda: writer.cancel() or result.done(), "the cancellation of the load")


def test_sudden_stall_of_page_servers_leaves_a_bounded_backlog(cluster):
    # One statement reads both positions, because the window widens once the page servers are silent for 3 s.
    growth_query = """WITH initial AS MATERIALIZED (SELECT pg_current_wal_insert_lsn() AS lsn, pg_sleep(%s))
                      SELECT pg_current_wal_insert_lsn() - lsn FROM initial"""
    with cluster.connect() as observer:
        # This loads the catalog pages that the statement needs.
        observer.execute(growth_query, [0])
        start_mib = get_position_mib(observer)
        with write_wal_continuously(cluster):
            wait_until(lambda: get_position_mib(observer) > start_mib + 150, "the load's full rate", timeout=300)
            with freeze_pageservers(cluster):
                assert get_value(observer, growth_query, [2]) / 2**20 < MAX_BACKLOG_MIB


def test_bulk_writer_continues_without_a_live_page_server(cluster):
    statement = "SELECT pg_logical_emit_message(true, 'p', repeat('x', 8192)) FROM generate_series(1, 128)"
    with cluster.connect(admin=True) as connection:
        pin_backend(cluster, connection)
        # This also loads the catalog pages that the statements need.
        connection.execute("SET statement_timeout = '60s'")
        connection.execute(statement, prepare=False)
        start_mib = get_position_mib(connection)
        for node in cluster.list_nodes("pageserver"):
            cluster.kill_node(node["id"])
        for _ in range(MAX_BACKLOG_MIB + 1):
            connection.execute(statement, prepare=False)
        assert get_position_mib(connection) > start_mib + MAX_BACKLOG_MIB


def test_uploads_of_every_shard_stay_below_the_replay_limit_that_throttles_writers(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", 4, node_options={"pageserver.seal_interval": "3600s", "controller.balance": "false"})
    cluster.create_tenant("wide", "--shards", "4")
    timeline = get_timeline(cluster, "wide")
    placement = separate_shards(cluster, "wide")

    def get_uploaded_mib(shard_index):
        keys = list_objects(cluster, f"{timeline}/shard-{shard_index}-4/layer-")
        return max((int(key.split("-")[-3], 16) for key in keys), default=0) / 2**20

    with freeze_pageservers(cluster, [follower_id for _, follower_id in placement]):
        with cluster.connect("wide", admin=True) as connection:
            # No shard stores these 96 MiB, so only the followers' lag seals the owners' memtables.
            connection.execute(
                "SELECT pg_logical_emit_message(true, 'p', repeat(md5('x'), 4096)) FROM generate_series(1, 768)"
            )
            min_uploaded_mib = get_position_mib(connection) - MAX_REPLAY_MIB

        wait_until(lambda: min(map(get_uploaded_mib, range(4))) > min_uploaded_mib, "the uploads of all shards")


def test_lag_of_a_slow_page_server_stops_growing_during_an_object_storage_outage(cluster):
    slow_node_id = cluster.get_tenant()["pageservers"][1]
    address = get_http_addresses(cluster)[slow_node_id]
    cluster.run("blob", "fault", "--outage")
    with cluster.connect() as observer, slow_down_pageservers(cluster, [slow_node_id]), write_wal_continuously(cluster):
        lags_mib = []

        def has_lag_stopped_growing():
            try:
                ingested_mib = sum(list_metric_values([address], "baton_pageserver_ingested_bytes_total")) / 2**20
            except AssertionError as error:
                # A page server that runs 2% of the time can exceed the timeout of its own /metrics handler.
                assert "the event loop gave no result" in str(error)
                return False
            lags_mib.append(float(get_position_mib(observer)) - ingested_mib)
            assert lags_mib[-1] < 1500
            return len(lags_mib) > 3 and lags_mib[-1] < lags_mib[-3] + 8

        wait_until(has_lag_stopped_growing, "a constant lag", timeout=120, interval=1)
