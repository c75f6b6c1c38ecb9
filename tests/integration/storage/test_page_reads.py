"""A compute's reads while page servers fail."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from support.computes import connect_to_compute, pin_backend, wait_for_event
from support.processes import freeze_tree, resume_processes
from support.storage import (
    MINIMAL_CACHE_SETTINGS,
    check_verified_pages,
    evict_pages,
    freeze_pageservers,
    get_storage_statistics,
    get_value,
)
from support.waiting import wait_until

ROW_COUNT = 100000
EXPECTED_SUM = ROW_COUNT * (ROW_COUNT + 1) // 2
STRIPE_BYTES = 16 << 20
SUM_QUERY = "SELECT sum(id) FROM numbers"


@pytest.fixture
def connection(cluster):
    """A connection with cached catalogs, for a table that is on both page servers and not in shared buffers."""
    with cluster.connect(admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_buffercache")
        connection.execute(
            f"""CREATE TABLE numbers WITH (autovacuum_enabled = off)
                AS SELECT generate_series(1, {ROW_COUNT}) AS id, repeat('x', 100) AS payload"""
        )
        connection.execute("SET max_parallel_workers_per_gather = 0")
        measure_cold_scan(connection)
        yield connection


def measure_cold_scan(connection):
    evict_pages(connection, "numbers")
    start_time = time.monotonic()
    assert get_value(connection, SUM_QUERY) == EXPECTED_SUM
    duration = time.monotonic() - start_time
    evict_pages(connection, "numbers")
    return duration


def test_scan_reads_ahead(connection):
    before = get_storage_statistics(connection)
    measure_cold_scan(connection)
    after = get_storage_statistics(connection)
    page_count = get_value(connection, "SELECT pg_relation_size('numbers') / 8192")
    assert 0.9 * page_count < after["pages_prefetched"] - before["pages_prefetched"] < 1.2 * page_count


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_reads_fail_over_within_one_second(cluster, connection, fault):
    normal_duration = measure_cold_scan(connection)
    for node_id in cluster.get_tenant()["pageservers"]:
        if fault == "freeze":
            with freeze_pageservers(cluster, [node_id]):
                assert measure_cold_scan(connection) < 2 * normal_duration + 1
        else:
            cluster.kill_node(node_id)
            assert measure_cold_scan(connection) < 2 * normal_duration + 1
            cluster.start_node(node_id)
            cluster.wait_until_up(node_id)
    assert get_storage_statistics(connection)["pageserver_failovers"] >= 2


def test_read_can_be_cancelled_and_late_reply_is_harmless(cluster, connection):
    with freeze_pageservers(cluster):
        connection.execute("SET statement_timeout = '300ms'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(SUM_QUERY)
        connection.execute("RESET statement_timeout")
    assert get_value(connection, "SELECT id FROM numbers WHERE ctid = '(100,1)'") > 5000
    assert get_value(connection, SUM_QUERY) == EXPECTED_SUM


def test_read_error_names_unreachable_pageservers(cluster, connection):
    connection.execute("SET baton.pageserver_timeout = '1s'")
    with freeze_pageservers(cluster):
        with pytest.raises(psycopg.errors.IoError, match="no page server answered") as error:
            connection.execute(SUM_QUERY)
    assert "pageserver-1: no reply" in error.value.diag.message_detail
    connection.execute("RESET baton.pageserver_timeout")
    assert get_value(connection, SUM_QUERY) == EXPECTED_SUM


def test_time_in_which_the_backend_is_frozen_does_not_count_as_a_timeout(cluster, connection):
    connection.execute("SET baton.pageserver_timeout = '2s'")
    backend_pid = pin_backend(cluster, connection, connection.info.dbname)
    with ThreadPoolExecutor(1) as pool, cluster.connect(connection.info.dbname, admin=True) as observer:
        wait_for_event(observer, connection, "ClientRead")
        with freeze_pageservers(cluster):
            result = pool.submit(get_value, connection, SUM_QUERY)
            wait_for_event(observer, connection, "DataFileRead")
            backend = freeze_tree(backend_pid)
            time.sleep(2.5)  # The duration of the fault.
            resume_processes(backend)
            assert not wait([result], timeout=0.2).done
        assert result.result() == EXPECTED_SUM


def test_read_waits_for_restart_of_every_pageserver(cluster, connection):
    node_ids = cluster.get_tenant()["pageservers"]
    with cluster.connect(admin=True) as observer, ThreadPoolExecutor() as executor:
        wait_query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
        observer.execute(wait_query)
        for node_id in node_ids:
            cluster.kill_node(node_id)
        scan = executor.submit(get_value, connection, SUM_QUERY)
        wait_until(lambda: get_value(observer, wait_query) == "DataFileRead", "the read to wait")
        cluster.start_node(node_ids[-1])
        assert scan.result() == EXPECTED_SUM


def test_reads_span_shards(cluster):
    cluster.create_tenant("sharded", "--shards", 4, settings=MINIMAL_CACHE_SETTINGS)
    query = "SELECT sum(id), pg_relation_size('striped') FROM striped"
    with cluster.connect("sharded") as connection:
        connection.execute(
            f"""CREATE TABLE striped (id int PRIMARY KEY, payload text);
                INSERT INTO striped SELECT generate_series(1, {ROW_COUNT}), repeat('x', 1000);
                UPDATE striped SET payload = repeat('y', 1000) WHERE id % 100 = 0"""
        )
        expected = connection.execute(query).fetchall()
    assert expected[0][0] == EXPECTED_SUM and expected[0][1] > 6 * STRIPE_BYTES
    check_verified_pages(cluster, "sharded", min_page_count=12000)
    cluster.swap("sharded")
    assert cluster.query(query, name="sharded") == expected


def test_lagging_pageserver_gives_a_new_term_no_page_of_an_earlier_state(cluster):
    cluster.query("CREATE TABLE versions AS SELECT 0 AS version")
    cluster.run("tenant", "flush", "main")
    pids = {node["id"]: node["pid"] for node in cluster.get_status()["nodes"]}
    lagging = freeze_tree(pids["pageserver-2"])
    for version in range(1, 20):
        cluster.query("UPDATE versions SET version = %s", [version])
    cluster.swap()
    with connect_to_compute(cluster, cluster.wait_for_primary()["primary"]) as direct:
        # Loads the catalogs, but not the table's page.
        direct.execute("PREPARE read_version AS SELECT version FROM versions; EXPLAIN EXECUTE read_version")
        direct.execute("SET statement_timeout = '2s'")
        node_ids = ("pageserver-1", "keeper-1", "keeper-2", "keeper-3")
        others = [process for node_id in node_ids for process in freeze_tree(pids[node_id])]
        resume_processes(lagging)
        try:
            with pytest.raises(psycopg.errors.QueryCanceled):
                direct.execute("EXECUTE read_version")
        finally:
            resume_processes(others)
    assert cluster.query("SELECT version FROM versions") == [(19,)]
