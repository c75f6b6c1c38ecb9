"""A failed page read rolls its transaction back completely, and none follows a commit record."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support.computes import pin_backend
from support.storage import evict_pages, freeze_pageservers, get_value
from support.waiting import wait_until

SETTINGS = {"baton.file_cache_size": "0", "autovacuum": "off", "max_prepared_transactions": "4"}


@pytest.fixture
def connection(cluster):
    cluster.create_tenant("depot", settings=SETTINGS)
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_buffercache")
        yield connection


@pytest.mark.parametrize("statement", ["DROP TABLE item", "TRUNCATE item"])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_commit_that_drops_an_unread_relation_needs_no_pageserver(cluster, connection, statement, is_prepared):
    connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    cluster.swap("depot")
    term = cluster.get_tenant("depot")["term"]
    connection.execute(f"BEGIN; {statement}")
    if is_prepared:
        connection.execute("PREPARE TRANSACTION 'cleanup'")

    with freeze_pageservers(cluster):
        connection.execute("COMMIT PREPARED 'cleanup'" if is_prepared else "COMMIT")

    assert get_value(connection, "SELECT coalesce(pg_relation_size(to_regclass('item')), 0)") == 0
    assert get_value(connection, "SELECT count(*) FROM pg_locks WHERE pid IS NULL") == 0
    assert cluster.get_tenant("depot")["term"] == term


@pytest.mark.parametrize("exit_on_error", ["off", "on"])
def test_commit_of_a_session_with_a_temporary_table_needs_no_pageserver(cluster, connection, exit_on_error):
    connection.execute(f"SET exit_on_error = {exit_on_error}")
    connection.execute("CREATE TABLE item (id int); CREATE TEMPORARY TABLE staging AS SELECT 7 AS id")
    connection.execute("BEGIN; INSERT INTO item VALUES (1)")
    with cluster.connect("depot", admin=True) as other:
        evict_pages(other, "pg_depend", "pg_depend_reference_index")

    with freeze_pageservers(cluster):
        connection.execute("COMMIT")

    assert connection.execute("SELECT * FROM item, staging").fetchall() == [(1, 7)]


def test_drop_database_outlasts_an_outage_that_begins_after_the_invalidation(cluster, connection):
    connection.execute("CREATE DATABASE report")
    # This loads the pages that DROP DATABASE needs.
    connection.execute("CREATE DATABASE archive")
    connection.execute("DROP DATABASE archive")
    connection.execute("SET baton.pageserver_timeout = '2s'")
    with cluster.connect("depot", admin=True) as blocker, ThreadPoolExecutor(1) as executor:
        blocker.execute("BEGIN; LOCK pg_tablespace")
        result = executor.submit(connection.execute, "DROP DATABASE report")
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'pg_tablespace'::regclass"
        wait_until(lambda: get_value(blocker, query), "DROP DATABASE to wait for pg_tablespace")
        assert get_value(blocker, "SELECT datconnlimit FROM pg_database WHERE datname = 'report'") == -2
        eviction = """SELECT bool_and(pg_buffercache_evict(bufferid)) FROM pg_buffercache
                      WHERE reldatabase = 0 AND relfilenode = pg_relation_filenode('pg_tablespace')"""
        assert get_value(blocker, eviction)
        with freeze_pageservers(cluster):
            blocker.execute("ROLLBACK")
            with pytest.raises(TimeoutError):
                result.result(timeout=4)
        result.result()

    assert get_value(connection, "SELECT count(*) FROM pg_database WHERE datname = 'report'") == 0


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN; SAVEPOINT attempt"])
def test_failed_read_during_invalidation_leaves_no_aborted_definition(cluster, connection, begin):
    attach = "ALTER TABLE item ATTACH PARTITION new_item FOR VALUES FROM (0) TO (10)"
    pin_backend(cluster, connection, "depot")
    connection.execute(
        """CREATE TABLE item (id int) PARTITION BY RANGE (id); ALTER TABLE item ENABLE ROW LEVEL SECURITY;
           CREATE POLICY visible ON item USING (true); CREATE TABLE new_item AS SELECT 1 AS id"""
    )
    # This loads every page that the statement needs, so only the rebuild of the parent's policies fails.
    connection.execute(f"BEGIN; {attach}; ROLLBACK")
    connection.execute(f"{begin}; SELECT FROM item; SELECT FROM new_item; SET LOCAL baton.pageserver_timeout = '300ms'")
    with cluster.connect("depot", admin=True) as other:
        evict_pages(other, "pg_policy", skips_pinned=False)

    with freeze_pageservers(cluster), pytest.raises(errors.IoError):
        connection.execute(attach)

    connection.execute("ROLLBACK TO attempt" if "SAVEPOINT" in begin else "ROLLBACK")
    assert get_value(connection, "INSERT INTO new_item VALUES (50) RETURNING id") == 50


def test_concurrent_detach_waits_for_a_pageserver_after_its_first_commit(cluster, connection):
    connection.execute("CREATE TABLE item (id int) PARTITION BY LIST (id)")
    connection.execute("CREATE TABLE old_item PARTITION OF item FOR VALUES IN (1)")
    connection.execute("SET baton.pageserver_timeout = '2s'")
    with cluster.connect("depot", admin=True) as reader, ThreadPoolExecutor(1) as executor:
        reader.execute("BEGIN; SELECT FROM item")
        result = executor.submit(connection.execute, "ALTER TABLE item DETACH PARTITION old_item CONCURRENTLY")
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'virtualxid'"
        wait_until(lambda: get_value(reader, query), "DETACH PARTITION to wait for the reader")
        evict_pages(reader, "pg_inherits", skips_pinned=False)
        with freeze_pageservers(cluster):
            reader.execute("ROLLBACK")
            with pytest.raises(TimeoutError):
                result.result(timeout=4)
        result.result()

    assert get_value(connection, "SELECT count(*) FROM pg_inherits") == 0
