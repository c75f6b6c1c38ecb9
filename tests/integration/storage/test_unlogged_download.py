"""The download of a saved unlogged table continues after a cancellation, and runs in one process at a time."""

import contextlib
import os
import signal
import time

from psycopg import errors

from support.page_store import repeat_in_background
from support.storage import get_storage_statistics, get_value
from support.waiting import wait_until


def test_canceled_statements_complete_the_download_together(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT id, repeat('x', 900) FROM generate_series(1, 200000) id")
    cluster.swap()
    pids = [node["pid"] for node in cluster.list_nodes("pageserver")]

    def pause_pageservers():
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(0.08)

    def try_read():
        with contextlib.suppress(errors.QueryCanceled):
            return get_value(connection, "SELECT id FROM item LIMIT 1")

    with cluster.connect() as connection, cluster.connect(admin=True) as observer:
        initial_count = get_storage_statistics(observer)["round_trips"]
        connection.execute("SET statement_timeout = '150ms'")
        with repeat_in_background(pause_pageservers):
            assert wait_until(try_read, "a read within statement_timeout", timeout=120) == 1
        # The table has 196 MB, and each request reads 1 MB. The rest allows for catalog pages.
        assert get_storage_statistics(observer)["round_trips"] - initial_count < 400
    assert cluster.query("SELECT sum(id) FROM item") == [(200000 * 200001 // 2,)]


def test_parallel_query_is_the_first_to_read_toast_values(cluster):
    tables = [f"scan_{index}" for index in range(30)]
    connection = cluster.connect()
    for table in tables:
        connection.execute(
            f"""CREATE UNLOGGED TABLE {table} (padding text, payload text STORAGE EXTERNAL) WITH (parallel_workers = 4);
                INSERT INTO {table}
                SELECT repeat('x', 1000), repeat(md5(id::text), 100) FROM generate_series(1, 500) id"""
        )
    connection.execute(
        "SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0; SET max_parallel_workers_per_gather = 4"
    )

    def list_digests():
        return [get_value(connection, f"SELECT sum(hashtext(payload)) FROM {table}") for table in tables]

    expected_digests = list_digests()
    for _ in range(2):
        cluster.swap()
        assert list_digests() == expected_digests
