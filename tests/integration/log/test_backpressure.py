"""Writers are throttled and then rejected when the log cannot drain; readers are not."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from support.computes import wait_for_event
from support.page_store import SMALL_CACHE_SETTINGS, repeat_in_background
from support.processes import freeze_tree, resume_processes
from support.storage import freeze_pageservers, get_value
from support.waiting import wait_until

INSERT_MEGABYTE = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)"


def try_insert(connection):
    try:
        connection.execute(INSERT_MEGABYTE)
        return True
    except errors.DiskFull:
        return False


def test_exhausted_quota_rejects_writes_until_the_upload_resumes(cluster):
    cluster.create_tenant("limited", "--log-quota=64MB")
    with cluster.connect("limited") as connection, cluster.connect("limited") as running:
        connection.execute("CREATE TABLE filler (payload text)")
        running.execute("BEGIN; INSERT INTO filler VALUES ('running')")
        cluster.run("blob", "fault", "--outage")
        commit_count = 0
        while try_insert(connection):
            commit_count += 1
            assert commit_count < 100

        assert commit_count > 40
        assert not try_insert(running)
        running.execute("ROLLBACK")
        cluster.query("CREATE TABLE other_tenant ()")
    cluster.swap("limited")

    with cluster.connect("limited") as connection:
        assert get_value(connection, "SELECT count(*) FROM filler") == commit_count * 1000
        with pytest.raises(errors.DiskFull, match="log quota"):
            connection.execute("INSERT INTO filler VALUES ('rejected')")
        cluster.run("blob", "fault", "--clear")
        wait_until(lambda: try_insert(connection), "an accepted write")
        assert get_value(connection, "SELECT count(*) FROM filler") == (commit_count + 1) * 1000


def test_writer_is_throttled_only_when_no_page_server_keeps_up(cluster):
    cluster.create_tenant("lagging", settings={"baton.max_ingest_lag": "16MB"})
    write_wal = "SELECT count(pg_logical_emit_message(true, 'p', repeat('x', 10000))) FROM generate_series(1, %s)"
    with cluster.connect("lagging", admin=True) as writer, cluster.connect("lagging", admin=True) as observer:
        writer.execute(write_wal, [1])
        observer.execute("SELECT pg_cancel_backend(NULL), pg_sleep(0)")
        wait_for_event(observer, writer, "ClientRead")

        # At the throttled rate of 128 kB/s, these 100 MB would exceed the timeout.
        writer.execute("SET statement_timeout = '60s'")
        with freeze_pageservers(cluster, [cluster.get_tenant("lagging")["pageservers"][0]]):
            writer.execute(write_wal, [10000])

        with ThreadPoolExecutor() as executor:
            with freeze_pageservers(cluster):
                result = executor.submit(writer.execute, write_wal, [20000])
                observer.execute("SELECT pg_sleep(4)")
                wait_for_event(observer, writer, "WalWrite")
                assert not result.done()
            assert not isinstance(result.exception(), psycopg.Error)


def test_bulk_load_that_outruns_ingest_slows_down_and_fails_no_read(cluster):
    cluster.create_tenant("loading", settings={**SMALL_CACHE_SETTINGS, "baton.max_ingest_lag": "8MB"})
    pids = [node["pid"] for node in cluster.list_nodes("pageserver")]
    wait_events, row_counts = set(), []

    def stall_pageservers():
        processes = [process for pid in pids for process in freeze_tree(pid)]
        time.sleep(0.8)
        resume_processes(processes)
        time.sleep(0.2)

    with cluster.connect("loading") as writer, cluster.connect("loading") as reader, ThreadPoolExecutor() as executor:
        writer.execute("CREATE TABLE filler (payload text)")
        writer.execute(INSERT_MEGABYTE)
        observer = cluster.connect("loading")
        statement = (
            f"SELECT wait_event FROM pg_stat_activity WHERE pid = {get_value(writer, 'SELECT pg_backend_pid()')}"
        )
        with observer, repeat_in_background(lambda: wait_events.add(get_value(observer, statement))):
            with repeat_in_background(stall_pageservers):
                load = executor.submit(writer.execute, INSERT_MEGABYTE.replace("(1, 1000)", "(1, 80000)"))
                # The scan includes the newest pages, which the page servers have yet to ingest.
                while not load.done():
                    row_counts.append(get_value(reader, "SELECT count(*) FROM filler"))
        load.result()

    assert "WalWrite" in wait_events
    assert row_counts[0] == 1000 and set(row_counts) <= {1000, 81000}
